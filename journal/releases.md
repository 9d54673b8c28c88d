# Shared releases, and the CPU time at the rates that users run

## Problem and result

At 11 claims a second the rounds never stopped, and nearly every reply was a segment for which 13 holders synced their disks.
The goals were a quarter, a third and half of the CPU time of `11656d35` at 11, 100 and 700 claims a second, 600 KB written for a claim at 11,
and 4,500 claims a second through a gateway. No change could add over 0.3 s to a p99. **None of these goals is shown to be met here.**

All runs used `capacity.yaml --via http` on 5 AMD EPYC vCPUs of a machine with a load average of 35 to 125 on 32. Equal runs differ by 20%.
The cores saturate under `11656d35`, which then batches more, so the ratios at 100 and 300 understate its cost. A run's figure includes its start and its last 8 s.

| Rate, run | Measure | `11656d35` | Now |
|---|---|---|---|
| 11, 45 s on a disk | CPU per claim, ms | 367, 344, 376 | 135, 126, 151 |
| | Written per claim, KB | 1,783, 1,731, 2,046 | 791, 773, 834 |
| 100, 22 s in memory | CPU per claim, ms | 57.6 | 26.8 |
| 300, 22 s in memory | CPU per claim, ms; decided a second | 21.5; 209 | 15.2; 267 |

700 claims a second and the capacity do not fit on 5 cores, and were not run.

## Roofline

A claim waits once for its admission and once for its deciding vote. With a period T, the p99 of the two waits is 1.86 T. The old period was 80 ms, so 0.3 s allow T = 200 ms and a seal's lead.

One period needs seven waves of 156 messages: shards and their acknowledgements, two blocks, two acknowledgements and a checkpoint signature.
Each node verifies 48 signatures and syncs six times. At 33 µs a signature, and an estimated 25 µs a message and 100 µs an fsync, that is 56 ms for all nodes.
The claim's own work is about 5 ms.

| Rate | 11 | 100 | 700 |
|---|---|---|---|
| Floor of this design, ms per claim | 30 | 7.8 | 5.4 |

The block log writes five frames a period, each twice and in whole pages. That is at least 236 KB for a claim at 11 a second, and about 290 with its payload.
With 250 KB of shards and 58 KB of ledger, the floor of this design is 600 KB. A run of 60 s wrote 802 KB: block log 370, shards 289, ledger 58, and 85 for rewritten pages and other files.

4,500 claims a second on 32 vCPUs leave 7.1 ms for the nodes, the gateway and the load together. Releases remove a fixed cost that is under 1 ms at that rate, and the rest of the profile is [flat](remaining-costs.md).

## Each change alone

Each row compares runs at 11 claims a second within a few minutes. *Cores* and *switches* are those of all nodes in 6 s of steady load.

| Change | Before | After | Choice |
|---|---|---|---|
| Releases, with seals before them and one fsync for all authors | 383 ms, 1,775 KB | 188 ms, 922 KB | Kept. |
| A timer slack of 1 ms, which slows the runtime's monitor thread | 1.86 cores, 34,000 switches/s | 1.46, 19,600 | Kept while the load is light. 0.25 ms gave 1.74. |
| 2 processors instead of 4, with that slack | 1.81 cores, 26,400 switches/s | 1.46, 19,600 | Kept, following the load. |
| 1 processor instead of 2 | 0.96 and 1.04 cores; overhead p99 449 and 499 ms | 0.92 and 0.87; 754 and 715 ms | **Removed.** Some job, probably the scan for missing shards, delayed all nodes for a second. |
| Socket calls that do not wake the monitor | 1.07 and 0.97 cores | 1.00 and 0.81 | Kept. |
| A peer's highest header only every 32 rounds | block log 491 KB | 402 KB | Kept. A round without payload now fits one page. |
| Half as many client batches, verified with cached keys | 2.3% of a profile at 350 a second | not measured | Kept. |

Holding the items, and not slowing the pacemaker, leaves every bound on faults as it was: a late vote, a report, an undecided slot and a peer's block get a round after 80 ms as before.
In a trace, 9 of 10 releases took exactly two rounds.

## The cost in latency

Each cell goes from rules version 5 without these changes to the build with them. The faults are single pairs of runs of 60 s with one seed, side by side on the same cores. The healthy runs and the bursts took turns.

| Scenario | p99 of the wait, s | p99 of the overhead, ms |
|---|---|---|
| Healthy, short model calls | 1.66 to 1.78 and 1.82 | 204 to 449 and 499 |
| One node dies | 8.21 to 8.44 | 320 to 602 |
| Four nodes die | 8.19 to 8.41 | 450 to **1,518** |
| One node pauses | 8.22 to 8.47 | 410 to **759** |
| A family's outage | 8.24 to 8.45 | 403 to **773** |
| Rolling restart | 8.76 to 8.83 | 3,171 to **3,675** |
| A burst and a dead node, three runs in turn | 9.29, 9.50, 12.47 to 9.30, 9.32, 9.08 | 2,050, 3,388, 5,627 to 4,869, 2,014, 1,643 |

The wait rose by at most 0.25 s, but the bold overheads by over 0.3 s. In a trace with four dead nodes, about 1% of the claims waited 1.5 to 3.6 s, mostly until those were reported unreachable,
and no other had an overhead above 456 ms. That p99 thus depends on a claim or two. The other three were run again with one cluster at a time, and stayed within the limit:

| Scenario | p99 of the wait, s | p99 of the overhead, ms |
|---|---|---|
| One node pauses, 50 s | 8.18 to 8.41 | 209 to 436 |
| A family's outage, 50 s | 8.20 to 8.41 | 314 to 458 |
| Rolling restart, 90 s | 8.67 to 8.69 | 2,370 to 2,360 |

`timing.ReleaseInterval` trades this latency against CPU time. Clocks that disagree were simulated for safety, but their cost was not measured.
Four nodes were killed and upgraded in turn from `11656d35` at 16 claims a second, and all 504 claims committed.

## Designs that were not kept or not built

| Design | Reason |
|---|---|
| Rounds twice as long, and seals every 90 ms of the clock | Not run. Three independent waits would use the 0.3 s for a period of 160 ms, with twice the seals. |
| Sending a block before its fsync, which saves two of five frames | Recovery relies on a quorum of proposers remembering their round through any crash. |
| A parity page in place of a frame's copy | It saves about 35 KB at this rate, and repairs less damage. |
| Holding only the votes that decide nothing | 99% of the periods have an admission or a deciding vote at 11 claims a second. |
| Asking the models before the admission, which would allow T = 350 ms | A faulty entry node could spend the models' quota. |
| Votes in batches, and blocks stored once | At 350 a second, checking votes is 2.9% of a node and the block log's second copy about 1%. |

## What remains

At 11 claims a second, gRPC with TLS and TCP takes about 28%, the scheduler and its monitor 14%, signatures 10%, fsyncs 10% and the ledger 5%. An idle cluster used 0.45 cores before the scheduler's changes,
mostly for four heartbeats a second on each link. A gateway used 1.5 ms for a claim at 350 a second, of which 15% read the caller's token from disk three times, and 13% collected garbage.

Commits are now 10 a second instead of 25, so snapshots at a low rate are 60 s apart, and blocks are pruned later. A replay has as many commits as before.
