# The target load

The target is 250 live claims, 500 bulk claims and 1,000 reads a second, through a gateway, with models behind HTTPS and the archive on.
`scenarios/target/` has it, and `quorate bench --https-models` serves the models from another process.

## Questions that one machine cannot answer

1. Do nodes with 4 vCPUs in four sites, 80 ms apart, carry that load through the loss of a site and of a provider?
   On one machine the nodes share 32 cores, and loopback hides the cost of the links. This needs 13 machines, and one each for the
   load and its gateway, the archiver and the bucket.
2. Does a power loss on all nodes and the archiver lose anything? SIGKILL keeps the page cache, so no local test exercises fsync.
   The same machines answer it at a lower rate.

## Separate machines

Thirteen machines had 4 AMD EPYC vCPUs each, in sites of 4, 3, 3 and 3 that were 80 ms apart. The largest site had one replica of each family.
The load with its gateway, the archiver, and SeaweedFS with a versioned bucket each had 8 vCPUs in a small site. Each node's model server ran on the node's machine,
over HTTPS without streaming, and took 0.6 of its cores. The overlay network took another 0.25. The machines share their hosts, and the two sets differed in speed.

Each row is one run of 100 s of `scenarios/target/healthy.yaml` with `--cluster DIR --via http`. A fault lasted from 30 to 80 s, and the p99 counts from its onset.
No run broke a promise.

| Build | Condition | Eviction | p99 (s) | p99 until payment (s) | Refused | Bulk claims a second |
|---|---|---|---|---|---|---|
| `3a742a48`, first set | Healthy | none | 9.1 | 9.0 | 0 | 499 |
| The same | The largest site is cut off | after 30 s | 9.9 | 131 | 0 | 494 |
| `7b7cf70e`, second set | Healthy | after 30 s | 9.9 | 9.9 | 0 | 490 |
| The code of `fba09264`, second set | Healthy | after 30 s | 9.4 | 9.4 | 0 | 511 |
| The same | The largest site is cut off | after 30 s | 11.4 | over 132 | 0 | 446 |
| The same | The largest family's provider is down | after 30 s | 13.6 | 62 | 1.6% | 465 |

So these machines carry the load, and miss the target's waits of 8.5, 11 and 10 s.

- **Healthy.** The models alone take 8.0 s at the p99. The median overhead is 0.9 to 1.2 s, of which admission takes 0.5 to 0.6 s. A claim needs two commits, a dispersal and a certificate,
  which are about seven round trips, and twice waits up to 0.2 s for a release of blocks. That floor is above 8.5 s. A shorter `answer_window_ms` would lower it, and was not run here.
- **A lost site.** A quorum then needs all nine other machines, and one of them was 91% busy in the first run. The returning nodes needed 22 s to catch up and 65 s more for 51,000 late ballots.
  In the second run they were not yet voting when the benchmark ended, so 10,573 live claims still waited, and its time until payment is only a lower bound. A waiver avoids that wait.
- **A lost provider.** Admission had a p99 of 5.6 s. In an earlier run, whose report was lost to a timeout, the claims in flight rose from 5,000 to 8,400 only after the provider had returned.
  The likely cause is that four nodes then work through their late ballots as fast as their model servers answer, on the same processors. No run has isolated it.

### What the runs found

| Finding | Cause | Change |
|---|---|---|
| Eviction advanced by about 130 claims a second. | The read-back made 8 requests at a time, to a bucket 80 ms away. | 128 at a time. Eviction then caught up with 750 a second. |
| That raised the healthy p99 to 9.9 s. | Decompression, two thirds of the read-back's 2.5 ms a claim, ran on every core. | It runs on one, with the signatures: 9.4 s. Eviction fell about 20 s behind in that run, which costs only disk space. |
| Nodes warned that they lacked a claim. | Other nodes had verified it meanwhile, and it was evicted during the check. | Such a claim counts as verified. |
| The export of 2,000 evicted claims took minutes. | Each claim read its pack's index again. | [Batches](evicted-reads.md) |
| The report counted 19 contested claims as owed, and the checker none. | The simulated server drew a new answer for a repeated call, and the report knew only the first. | It gives the same answer. Every later run counted 0. |

### Power loss

The conformance recorder sent 150 claims a second for 220 s, with models that make the cluster owe money. All 13 nodes and the archiver lost power five times, once 2 s after the previous recovery.
Each loss dropped the writes that had no fsync, and the processes started again after 6 s.

On `19164824`, all 38,028 attempts were decided within 30 s, the payer made 25,984 transfers, and no check failed. Decisions paused for 8.6 to 9.9 s each time.
`archive verify` found all 44,106 records and 39,789 claims intact, with every rationale.

An earlier run lost nothing either, and failed two checks. Eleven reads took 10.2 to 10.4 s, which led to one deadline for each request. Four readiness probes succeeded within an outage that
had been declared to last beyond the recovery. The bucket's machine kept its power in both runs, so a `file://` bucket has not met a real power loss.
