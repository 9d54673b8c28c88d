# Restart at 3,000 claims a second

## Problem

On the certified DAG a restart took 4.6 to 9.6 s, against a target of 5 s. A trace of one showed 0.4 s of start-up, 2.2 s of
replay, 0.9 s of a dozen small sync requests with almost nothing to execute, and 2.8 s of fetching and executing in turn.

A node executes about 2.4 s of this load in a second, while more arrives. A second of backlog therefore costs 0.7 s,
and a second without execution costs 1.7 s.

## Changes

Each cell has the three restarts of one run of `scale/restart-loaded.yaml`, in seconds, on 32 vCPUs. The first two rows
alternated, and so did the last two. A star marks the first loaded run on a fresh machine, which used 16 to 19% more CPU for each claim.

| Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `d98868a` | 12.8, 16.2, 16.5* | 6.3, 7.5, 3.6 | 6.3, 7.7, 3.3 |
| Fetching during the replay, one size limit learned for all peers, and 18 MiB instead of 2.3 for an author's certified blocks | 6.5, 7.4, 7.8 | 5.7, 6.1, 2.7 | 5.9, 6.6, 2.4 |
| Those, with steps of 4,000 items instead of 20,000 | 8.8, 6.6, 12.2* | 4.6, 5.3, 2.7 | 4.4, 5.4, 2.4 |
| `edccec5`, which has all of them | 9.1, 9.6, 15.9* | 4.8, 5.9, 2.4 | 5.0, 6.2, 2.6 |
| **That, with a snapshot after an estimated 1.2 s of execution instead of 2 s** | 4.5, 3.8, 4.6 | 4.9, 4.2, 4.4 | 4.4, 3.8, 4.4 |

The second row gained little, because a request left only between steps of 450 ms, and the step counted as the
response's delay, so the size limit never grew. The earlier snapshots write 3 KB more for each claim, and cost no measurable CPU.

The margin is thin. The last row had no starred run, and would probably have missed the target in one. A restart is now
bound by execution, so it lengthens quickly as a machine nears its capacity.

On another machine, `76df4b5` took 4.7, 3.7 and 4.4 s; 2.2, 4.0 and **5.4 s**; and 2.1, 3.2 and 3.8 s.
