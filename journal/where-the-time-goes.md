# Where the time goes at the target load

## Questions that one machine cannot answer

1. With two buckets, does the whole pipeline keep up with 750 claims a second on 13 machines of 4 vCPUs in four sites, and which stage stops first beyond that?
   On one machine the read-back is a copy in memory. Between sites it is ten downloads of every claim.
2. What are the waits through the loss and the return of a provider and of a site?

The smallest cluster that answers them has the 13 nodes, a model server for each site, and one machine each for the load with its gateway, the archiver and the two buckets.

## Method

The 13 nodes had 4 AMD EPYC vCPUs and a disk each, in sites of 4, 3, 3 and 3 that were 80 ms apart. The largest site had one replica of each family. Each site had a machine of 4 vCPUs for `sim serve`.
The load with its gateway, the archiver and two SeaweedFS buckets had 8 vCPUs each, in the second site, except for one bucket in the third. `quorate bench --cluster DIR --via http` sent the load and checked every answer.
Every machine recorded `/proc/stat`, its pressure counters, its traffic, the size of its data and its metrics every 2 s. The shares below cover the time from 40 s to the end of the load.

The machines share their hosts, which took up to half of a machine's time (*steal*), and their network is an overlay that takes 0.3 to 0.5 cores of each. So runs on different sets of machines differ, and each row is one run.

## Before

`61b2c117` at 750 claims a second for 120 s. The sampling ended at 186 s.

| Phase | Limit | Half, 90% and the last of the machines | A typical claim, and the slowest 1% |
|---|---|---|---|
| Decide | 128.5 s | 129 s at the client; the nodes' logs ended within one sample of each other | 5.0 s, and 9.2 s |
| Archive | 131 s | Unfinished: the near bucket had 53,504 of the 89,751 records, and the far one 23,296 | over 104 s, and over 148 s |
| Evict | 161 s | Unfinished: every node had evicted the first 23 s | |

The limit of a decision is the models' 8.0 s at the p99, plus 6.5 round trips: two commits of two, two waits for half a round, a dispersal and half a trip for the certificate.
The archive adds about 2 s for fetching and storing a pack after its last ballot, and eviction adds its `eviction_delay` of 30 s.

| Machines | Computing | In the kernel, mostly sending | Idle with a disk request open | Steal | Waiting | For what |
|---|---|---|---|---|---|---|
| Nodes, mean | 31% | 23% | 3% | 9% | 34% | the models, at 2.4 s a call |
| Archiver | 39% | 17% | 0% | 10% | 34% | downloads and uploads |
| Buckets | 10% to 14% | 13% to 16% | 0% | 21% to 37% | 41% to 49% | the archiver |

**Why the last were last.** No node was late, so the tail was not the problem: two stages were too slow throughout. The archiver stored about 290 and 130 claims a second in its two buckets, because it fetched, decoded and encoded everything for each,
and its cache then overflowed. The same five nodes read every extent back with a request of its own, on one processor each, and they evicted about 100 claims a second.

| Hard case, on `7fd15ee8` | p99 of live claims | Refused | p99 until payment | What was last |
|---|---|---|---|---|
| A provider fails from 30 to 80 s | 11.4 s | 1.7% | 66 s | The returning family's executors lagged by 4 to 6 s for 40 s. |
| The largest site is cut off from 30 to 80 s | 16.9 s | 2.0% | 132 s | The cut cost little. After it, state transfers halved the rate of decisions, the nodes were ready after 22 s, and their late ballots took 80 s more. |
| 1,500 claims a second are offered | 10.1 s | 4.5% | 10.2 s | 1,250 were decided, with the nodes' machines 62% to 82% busy. |

## After

`4bd304dd` at 750 claims a second for 300 s. The hosts took 16% of the nodes' time on average, and over half of two nodes' for minutes. No claim was refused, and every answer passed the checks.

| Phase | Limit | Half, 90% and the last of the machines | A typical claim, and the slowest 1% |
|---|---|---|---|
| Decide | 308.5 s | 310 s at the client, and 405 s for the last late ballot | 6.4 s, and 11.7 s |
| Archive | 311 s | Both buckets stayed 11 to 19 s behind the log | 16 s, and 22 s |
| Evict | 341 s | 447, 463 and 463 s | |

| Machines | Computing | In the kernel, mostly sending | Idle with a disk request open | Steal | Waiting | For what |
|---|---|---|---|---|---|---|
| Nodes, mean | 36% | 25% | 2% | 16% | 21% | the models |
| Archiver | 36% | 13% | 0% | 2% | 48% | the last ballot of each pack |
| Buckets | 17% to 20% | 23% to 27% | 0% | 6% to 9% | 47% to 51% | requests; each received 79 MB/s and sent 390 |

**Why the last were last.** For 130 s the run was flat, with 1.36 GB on a node and eviction 54 s behind. Then two machines lost 50% to 65% of their time to their hosts, and their executors lagged by 2 to 6 s.
Decisions awaited them up to the answer window, which raised the p99 to 11.7 s. Payments and eviction awaited their late ballots, so the directories grew to 2.83 GB.

### Every run on separate machines

A letter names a set of machines. *Steal* is that of the two worst nodes, and of the worse bucket. No run broke a promise; the two without a report were cut off during their checks.

| Build, set | Condition | Steal | p99 (s) | Refused | p99 until payment (s) | p99 of the archive's lag (s) | Largest directory (GB) |
|---|---|---|---|---|---|---|---|
| `61b2c117`, A | Healthy, 120 s | 31, 21; 37 | 9.2 | 0 | 9.2 | over 148 | 2.4, growing |
| `c335b3e4`, B | Healthy, 130 s | 17, 14; 40 | 9.3 | 0 | 9.2 | 76 | 2.0 |
| `c335b3e4`, B | 1,500 offered, 1,020 decided | 54, 38; 35 | 11.5 | 17% | over 132 | over 106 | 2.7 |
| `b9e3efec`, C | A site is cut off for 50 s | 19, 19; 51 | no report | | | over 130 | 2.6 |
| `48afec13`, C | Healthy, 150 s | 24, 21; 6 | 9.8 | 0 | 9.8 | 20 | 2.0 |
| `48afec13`, C | Healthy, no archiver, 75 s | 34, 32 | 9.4 | 0 | 9.3 | | |
| `61b2c117`, C | The same | 54, 29 | 9.4 | 0 | 9.3 | | |
| `008e34bb`, D | Healthy, 300 s | 32, 21; 49 | no report | | | 14 to 24 in one bucket, over 180 in the other | 3.2 |
| `4bd304dd`, D | Healthy, 300 s, after that bucket's machine was replaced | 33, 32; 9 | 11.7 | 0 | 87 | 22 | 2.8 |
| The same, after one node's was replaced | A provider fails for 70 s | 34, 31; 12 | **9.7** | 0 | 91 | 22 | 2.6 |
| The same | A site is cut off for 70 s | 30, 26; 7 | **10.1** | 0 | 204 | 22 | 3.1 |
| The same | 1,250 offered, 920 decided | 41, 37; 22 | 12.2 | 0, and bulk claims waited | 19 | 48 | 2.4 |
| The same | Healthy, 300 s | 48, 26; 33 | 11.1 | 0 | 40 | 110 | 3.3 |

So the waits through the loss and return of a provider and of a site meet their 10 and 11 s. **No healthy run met 9 s, and none of five minutes was flat.**
Those runs found [a slow replica whose votes were never ordered](bugs/obsolete-votes-fill-the-budget.md), [live claims that lost the gateway's slots to bulk ones](bugs/bulk-takes-wait-slots.md), and
[an archiver that collapsed at its memory limit and under late ballots](archiver-throughput.md).

## Each change on one machine

Each build adds to the one above it, so a row's gain is its difference from that. These are three alternating rounds of `scripts/time-target.sh` on 32 idle vCPUs, for 30 s with an `eviction_delay` of 10 s.
The host disturbed the first runs of the first two rows. One claim of all runs was refused, on `ddb24797`. The design entries have the smaller changes.

| Build | Adds | p99 (s) | p99 of the archive's lag (s) | Archiver, ms a claim | Nodes, ms a claim |
|---|---|---|---|---|---|
| `61b2c117` | | 10.66, 8.73, 8.66 | 47, 55, 51 | 17.6, 25.6, 23.2 | 54.8, 54.1, 42.7 |
| `7fd15ee8` | Rules version 6, and the archive's proofs | 10.37, 8.70, 8.55 | 45, 53, 52 | 21.8, 27.7, 26.8 | 49.8, 44.1, 43.8 |
| `0a449b0d` | [Decoding without allocations](evidence-download.md) | 8.67, 8.63, 8.47 | 48, 48, 52 | 19.9, 21.4, 21.5 | 40.6, 43.7, 46.7 |
| `c375a7f4` | [Cheaper model calls](node-cpu.md), and a cheaper simulated server | 8.46, 8.46, 8.45 | 47, 49, 49 | 17.3, 23.4, 22.9 | 39.6, 47.6, 39.2 |
| `17e99f2d` | [One encoding for both buckets](archiver-throughput.md) | 8.46, 8.45, 8.43 | 21, 22, 24 | 7.7, 8.0, 8.3 | 31.7, 32.1, 31.8 |
| `1b0adaad` | [Reading ranges back, and verifying equal copies once](read-back.md); the log of lost samples | 8.44, 8.45, 8.45 | 22, 19, 20 | 7.9, 7.3, 8.0 | 27.1, 28.5, 27.7 |
| `737de396` | A compressed cache, and downloads from most nodes | 8.51, 8.45, 8.43 | 17, 17, 15 | 7.9, 7.6, 6.6 | 29.1, 28.3, 27.5 |
| `ddb24797` | A sliding window of packs, no quadratic copy, and a scrub that avoids the newest pack | 8.46, 8.49, 8.46 | 15, 14, 15 | 4.2, 4.0, 3.9 | 29.0, 29.1, 28.7 |
| `c335b3e4` | Rotating readers, and [paced late ballots](late-ballot-pacing.md) | 8.47, 8.43, 8.48 | 14, 15, 14 | 3.9, 3.7, 3.7 | 28.5, 27.3, 27.6 |

All changes together, for 60 s with an `eviction_delay` of 30 s, in three alternating pairs. No claim was refused.

| Build | p99 (s) | p99 of the archive's lag (s) | Archiver, ms a claim | Nodes, ms a claim |
|---|---|---|---|---|
| `61b2c117` | 11.92, 8.71, 8.69 | 118, 85, 87 | 31.8, 18.5, 19.6 | 53.1, 39.6, 40.0 |
| `dd0dbf9a` | 8.31, 8.32, 8.32 | 13.8, 14.7, 13.3 | 3.8, 3.7, 3.7 | 24.0, 23.7, 23.6 |
| `dd0dbf9a`, once for 300 s | 8.39 | 14.5 | 3.9 | 25.6 |

That long run was flat: the largest directory stayed between 1,225 and 1,388 MiB from 60 s on, the machine was about 90% busy, and the first bucket verified with all 222,492 claims.
An earlier one, of `d410963b`, was flat too, with a p99 of 8.90 s and 28.5 ms on a machine that was 96% busy.

## What stands in the way

| Goal | Measured | Obstacle |
|---|---|---|
| 20 ms of the nodes' CPU time a claim | 24 to 26 on one machine, and 29 on separate ones | Without any archiver, separate machines took 20.4 ms. [Five decodings of each rationale](read-back.md#what-stands-in-the-way) add about 8, and need another proof. [The rest of the profile is flat](node-cpu.md). |
| 9 s across sites | 9.4 s without an archiver, and 9.8 to 11.7 s with eviction | The overhead is 0.9 s on quiet links, against [a limit of 0.52](wait-across-sites.md). That work showed no gain at full size. The read-back takes processors from decisions, and a node that lags by seconds is awaited. Steal was not separated from either. |
| 1,500 claims a second | 900 to 1,000 on one machine (`d410963b`), and 920 on set D | The nodes' processors are full first: 74% to 92% on set D. At 26 ms a claim, 1,500 need 39 of the 52 vCPUs, before the overlay's 5 and steal. Each bucket would send 800 MB/s. |
| 200,000 late ballots at twice the load | After 70 s without a site, its nodes voted 700 to 1,300 times a second beside the load, including the live votes, and up to 1,560 after it. The backlog took 180 s. | They were voting again only 30 to 45 s after its end. The pace yields to the delay of a node's own votes, and the slowest of the four fell to 50 a second. |
| An archive's backlog at twice the load | `48afec13` stored 630 and 310 records a second in its two buckets, without a load | The slower bucket's machine had 60% steal, and the archiver used half of its processors. It was not measured with two healthy buckets. |
| Exports, audits, disk writes and restores | Unchanged | [evidence-download](evidence-download.md) and [node-cpu](node-cpu.md) have the measurements. |

## After the work on the limits

Three alternating pairs of `scripts/time-target.sh` on `healthy.yaml`, for 60 s on 32 vCPUs. They show what saved answers, tagged replies and the bounds on memory cost together. No claim was refused, and the host disturbed the first run.

| Build | p99 (s) | p99 until payment (s) | p99 of the archive's lag (s) | Nodes, ms a claim |
|---|---|---|---|---|
| `0fa702da`, before | 9.42, 8.34, 8.33 | 9.44, 8.31, 8.30 | 19.3, 13.3, 13.4 | 29.0, 24.2, 23.8 |
| `a6ad8d63` | 8.37, 8.34, 8.35 | 8.35, 8.32, 8.32 | 13.4, 13.4, 13.4 | 25.2, 25.0, 24.5 |
