# The target load

**[where-the-time-goes](where-the-time-goes.md) replaces the figures with an archive.**

The target is 250 live claims, 500 bulk claims and 1,000 reads a second, through a gateway, with models behind HTTPS and the archive on.
`scenarios/target/` has it, and `quorate bench --https-models` serves the models from another process.

## One machine

All processes shared 32 AMD EPYC vCPUs of an otherwise idle machine, with their data in memory. Each row is one run with `--via http --https-models` and an `eviction_delay` of 30 s.
The p99 is that of live claims, and counts from the onset of a fault. No run refused a live claim or broke a promise. One unversioned bucket does not allow eviction.

| Build | Condition | Buckets, duration | p99 (s) | Median (s) | p99 until payment (s) | Bulk claims a second | CPU ms per claim: nodes, archiver |
|---|---|---|---|---|---|---|---|
| `cebd5b02` | Healthy, on a disturbed host | 1, 70 s | 12.5 | 7.7 | 14.5 | 462 | 27, 6.4 |
| `fba09264` | Healthy | 1, 70 s | 10.9 | 7.2 | 12.8 | 545 | 28, 6.1 |
| `cebd5b02` | Four killed | 1, 70 s | 8.8 | 4.9 | 64 | 517 | 41, 5.4 |
| The same | A provider's outage | 1, 70 s | 8.6 | 4.7 | 43 | 509 | 23, 3.6 |
| The same | Four liars | 1, 70 s | 9.0 | 4.9 | 19 | 520 | 39, 3.8 |

**The healthy runs miss the target's 8.5 s,** while the killed nodes and the outage meet its 11 and 10 s. The second healthy run shows that the host was not the cause.
In both, 12% to 13% of the live claims awaited ballots, so some replies were late, and the archive's rationales lagged by up to 52 s. The likely cause is a lack of processor time once all 13 replicas
call the one model server. No run has isolated it, and [separate machines](#separate-machines) were faster.

With two buckets and 90 s, `2b4d7c4e` or `c3923db6` saturated the machine: the nodes took 43 to 59 ms a claim and the archiver 12 to 28. The healthy p99 was 11.2 s, with 423 bulk claims a second.
Four killed nodes gave 12.6 s, and 97 s until payment. Four liars gave 9.1 s. None of these refused a live claim or broke a promise; the other two times until payment were not recorded.
The read-back costs about 2.5 ms for each claim and bucket on each of at least five nodes, and two thirds of that is decompression.

### Eviction at 520 claims a second

The goal is 3 GB on each node after 300,000 claims with rationales of 20 KB. **It is missed at this rate.** One run of `fba09264` had in-process models, no reads, two buckets and an `eviction_delay` of 20 s.

| Seconds | 87 | 178 | 268 | 359 | 449 | 495 |
|---|---|---|---|---|---|---|
| Largest data directory, GB | 1.2 | 1.9 | 2.5 | 3.4 | 4.0 | 4.4 |

The run was stopped after 258,000 claims, because the buckets and the nodes had filled the machine's 128 GB of memory, so it has no report. The claims in flight stayed near 2,350, so decisions kept up.
The 13 directories peaked at 4.26 to 4.47 GB. They grew by 7.9 MB a second.

A second run had one unversioned bucket, and thus no eviction. Its directories grew by 11.3 MB a second, to 5.99 GB after 253,000 claims, when the memory was full again. Its archiver kept up.
The difference between the runs means that about 160 claims a second were evicted. A read-back that takes 2.5 ms for each of two buckets on one processor allows at most 200, so that is the likely cause.
No run has isolated it, and the first run did not sample the archiver's lag.

An earlier build decided 78,000 claims at 50 a second with no directory above 1.1 GB.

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

## An hour

`scenarios/target/hour.yaml` ran on `cebd5b02`, on six cores of a busy machine: 11 live claims, 14 bulk claims and 44 reads a second, with HTTPS models, two buckets and eviction after 120 s.
None of the 38,686 live claims was refused. The p99 was 8.6 s, and 8.5 s until payment. No promise was broken, and the first bucket verified with 89,086 claims.

| Minute | Mean node memory (MiB) | Gateway (MiB) | Archiver (MiB) | One node's disk (MiB) | Mean wait in the last 2 minutes (s) |
|---|---|---|---|---|---|
| 10 | 853 | 211 | 342 | 442 | 4.6 |
| 20 | 1,262 | 359 | 423 | 423 | 4.9 |
| 30 | 1,344 | 393 | 493 | 425 | 4.5 |
| 40 | 1,390 | 421 | 594 | 431 | 4.5 |
| 50 | 1,409 | 437 | 540 | 430 | 4.5 |
| 60 | 1,391 | 411 | 430 | 437 | 4.6 |

Memory rises for half an hour and then stays level. The largest node reached 1,803 MiB, near its `GOMEMLIMIT` of 1,750 MiB.
An earlier hour on `3a742a48` had the same disks and memory, and 508 decisions of over 30 s. Other programs had exhausted the machine's memory for some minutes of it.
