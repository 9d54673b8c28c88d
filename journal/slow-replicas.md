# Slow replicas

## Problem

A replica that was heard but never voted in time cost more than a dead one. With two slow models the median wait was 10 s, and a
site that returned paused all decisions until it had caught up.

## Options

| Option | Verdict |
|---|---|
| Peers report whom they find slow | Rejected, because Byzantine replicas can induce it. |
| The replica says so in its own report | Not built. A replica whose link or disk is too slow gets no block ordered, so the report would not arrive. |
| It says so in its status message, and a quorum repeats that | Not built. It needs a further rule for a replica that lags too far to know, and a limit on toggling. |
| The ledger counts the windows that the replica's own ballots have missed | Chosen. |

An honest replica would compute its report from exactly those facts, so Byzantine replicas gain nothing by the report's absence. On a timely
network they [cannot make it miss a window](proved-margin.md). A false report does not exist. A Byzantine replica that never votes in time stops delaying claims,
so the `late` adversary now votes in time on one claim in 16.

The first version measured the run of misses in record time. That stands still while the clocks disagree, so it now uses the revote watermark.

## Results

The runs used 13 machines in three sites, 11 claims a second and recorded answers of real models. Each pair ran at the same time.
The cells give the p50 and p99 in seconds, for the claims from 15 s after the onset.

| Fault | Slow | The same replicas dead | Slow, rules version 2 |
|---|---|---|---|
| Two models take 14 s | 4.03, 7.22 | 4.02, 6.99 | 10.03, 10.18 |
| The same again | 3.60, 7.00 | 3.76, 7.07 | 9.99, 10.14 |
| Four models take 14 s | 4.70, 8.27 | 4.76, 8.29 | |
| Four nodes have 20 IOPS, 1 s of delay and 2% loss | 4.36, 10.34 | 4.08, 7.18 | |
| The same, from 29 s after the onset | 4.16, 7.61 | 4.08, 7.46 | |
| Four nodes have 20 IOPS | 4.19, 8.58 | 4.13, 7.23 | |

The lossy nodes became slow only 16 to 28 s after the onset, presumably because they fell behind gradually. With slow disks alone they kept making
windows and were awaited. Commits that differed from the reference were 61 in the five runs with slow replicas, and 58 in those with dead ones.

## A site that returns after 45 s

| A returning replica is awaited | Longest pause of decisions |
|---|---|
| at once, in rules version 2 | 4.0 and 4.5 s |
| from its first timely ballot | 1.6, 1.6 and 1.3 s |
| from its ballot on a claim that is newer than that ballot (kept) | 0.7, 0.8 and 0.7 s, none of them at the return |

## Four dead replicas and one disk at 20 IOPS

The slow disk interrupted the timers every few seconds, and each interruption reset the measured silence of the dead replicas. They did not
become absent, so weaker outcomes waited for the expiry. Silence now counts whenever a quorum is heard. That alone lowered the p99 from 15.5, 25.3 and 26.3 s
to 12.1, 12.1 and 12.8 s. `status` no longer depends on those reports, because each node always adds the peers that it does not hear.

## Where slow disks and links lost their time

The guess that lossy nodes fell behind gradually was right, and the cause was ours. Each node then logged the admission, the reply, the end of the dispersal
and the execution of every vote.

| Cause | Evidence | Remedy | Result |
|---|---|---|---|
| The executor's queue held 8 commits, and was refilled once per fsync. | In the simulation with fsyncs of 0.9 s, the lag of admissions grew to 3.4 s over 15 s. | Small commits count an eighth. | At most one fsync |
| A batch of shards waited for the one in flight. The slowest of eight holders nearly always had one. | With 1 s of delay, a dispersal took 2.0 s. | Batches are pipelined within the window, and the holder groups them into one fsync. | 1.1 s |
| The executor synced each snapshot itself. | Reading the code, after stalls of 3 s at 20 IOPS | The server stage syncs it. | Not measured alone |
| Pebble's first memtables are small, and each rotation syncs several files. | The stalls remained, at 10, 18 and 34 s after the start. They were mostly not the snapshots. | None, because the intervals double. | One stall in 70 s after 1,500 claims |

A slow disk now adds about 0.7 s to a vote: half an fsync before the admission, and one and a half after the reply. Sending a late block
before its fsync would save one. That was not built, because a crash would then look like a lost disk.

## Replicas that miss most windows

With shorter paths the lossy nodes made some windows, and a single timely ballot kept them awaited. The rule now counts misses less ballots.
The `late` adversary follows it, and votes in time for 1.5 s in every 5 s.

| A slow replica is awaited again | Verdict |
|---|---|
| at any timely ballot | Rejected. An endpoint that served 2 calls a second made a window now and then, and in about 3% of the simulated runs all claims then waited for 15 s. |
| once its ballots have offset its misses | Kept for a replica that had timely ballots. Under load its dissent is late dissent for one window and 16 claims after a full recovery. An idle committee awaits it at once. |
| at a timely ballot on the newest attempt, or at two or three in quick succession | Kept for a replica that had none. It passed 292 of 292 such runs. |

Skipping a replica whose infrastructure alone takes half a window would also cover the lossy nodes. It was rejected, because they make most windows and their dissent would be lost.

These runs of 802534a had the earlier method, but one cluster at a time on machines of one vCPU. Each counts the same 482 claims, so a p99 is the fifth longest wait.
A *severe* node has 10 IOPS, 2.5 s of delay and 2% loss.

| Fault | Windows made | p50, p90, p99 (s) | The same replicas dead |
|---|---|---|---|
| One severe node | 0% | 3.79, 5.12, 7.20 | 3.80, 5.07, 6.56 |
| Three | 0% | 3.78, 4.98, 6.86 | 3.77, 4.82, 7.29 |
| Four | 0% | 4.29, 5.68, 6.85 | 4.22, 5.58, 8.05 |
| Four nodes have 20 IOPS | 99% | 4.44, 6.05, 8.29 | the same |
| The same after a burst of 1,500, with 560 other claims | 100% | 4.63, and a p99 of 7.76 | |
| Four nodes have 1 s of delay | 91% to 99% | 6.00, 7.87, 10.19 | the same |
| Four nodes have both, and 2% loss | 60% to 81% | 7.68, 10.24, 10.44 | the same |
| Four nodes are cut off, and a fifth has 20 IOPS | | 7.34, 9.45, 11.59 | |

The lossy nodes thus cost more than before, when their lag made them slow. Commits that differed from the reference were 24 in the three runs with severe nodes, and 31 with dead ones.
In six runs the driver stopped the nodes before the final read-back had ended, so that check is incomplete there.
