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
