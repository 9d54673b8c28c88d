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
hold each claim about three times. The client now resends only its probes while nothing is admitted.

Three later runs of the old code on 8 vCPUs did not repeat the slow heal, but two of them took 5.7 s or more
after the full restart. The logs showed up to 2.5 s between the start of a process and its first line.
`requestHugePages` caused that: the compiler had dropped the stores that kept its chunks alive, so each
chunk reused and zeroed a freed one. Alone it took 1.85 s, and with `runtime.KeepAlive` 12 ms. The same
fault had left all but 400 MiB of the heap without huge pages.

| build | next decision after the heal | after the full restart |
|---|---|---|
| before | 1.1, 1.0, 1.1 s | 5.8, 3.0, 5.7 s |
| probes only, chunks kept alive | 0.5, 0.6, 0.7 s | 1.5, 1.4, 5.0 s |
| with the commit rule in which every block is a slot | 0.3, 0.6, 0.4 s | 2.4, 1.7, 1.8 s |

What remains is the replay since the last snapshot, by 13 nodes at once on 8 cores.
