# Resuming after a restart of every node

## Problem

`chaos.yaml` resumed decisions 4.7 s after its full restart, against a target of 5 s. The first guess
was replay time. But a run with half the load took the same 4.7 s, and a node's profile showed it 81% idle,
which pointed to a timer.

A trace of one node showed recovery complete after 0.7 s and then no new round for 1.4 s. The nodes
had been killed in the middle of a round: authors had stored their blocks and not yet delivered them, so
no node held a quorum. A node resent only blocks of its current incarnation. The missing blocks
therefore waited for stall detection (2 s) and then for fetches from one peer at a time (2 s each).

## Change

A starting node treats its highest stored block as its last block, so it sends that block to each
peer that connects.

Eight full restarts of 13 nodes at 20 claims/s, 6 s apart, both builds running at the same time on a busy
machine. Time from the start of the processes to the next decision:

| build | median | worst |
|---|---|---|
| before | 2.5 s | no decision before the next kill, 5.8 s later |
| after | 1.6 s | 2.5 s |

## A slow heal on a small machine

`chaos.yaml` on 8 vCPUs, which 13 nodes and the fault proxy saturate, took 6.2 s to decide again
after the 25 s partition; the limit is 5 s. On 32 vCPUs it took 0.65 s. The partition alone, pinned
to 8 cores, gave its first decision after 1.0 s, but then ran only 5 rounds in 3 s while 2,000 held
claims were admitted at once. The client resends each held batch every 8 s, so those blocks probably
hold each claim about three times. That is not confirmed, and nothing was changed for it.
