# Requests for an overdue round repeated queued blocks

**Found by** a model developer. `TestRoundsContinueOnALinkThatIsSlowerThanTheLoad` failed with a round of 3.35 s, once the probes of new connections had shifted its random delays.

**Symptom.** In the simulation, a round that needs a replica on a saturated link of 2 Mbit/s could take over 5 s instead of about 1.2 s. It was not sought on real processes.

**Cause.** A round was overdue after 0.5 s, although its blocks were still arriving. The requests waited behind the replica's own block, so they were outdated on arrival.
Their responses repeated blocks that had arrived meanwhile, and delayed the next block on the same connection.

**Fix.** On a congested link, a round is overdue only 0.5 s after the last message of the DAG, or 2 s after its start. A timely network is never congested, so its bounds stay the same. A replica with a long round trip defers nothing.

| Build | Seeds with a round of over 3 s | Longest round (s) |
|---|---|---|
| Before | 15 of 96 | 5.38 |
| After | 1 of 96 | 3.42 |
| Rejected: congestion lasts 4 s instead of 1 s | 7 of 24 | 4.84 |
| For comparison: no requests for overdue rounds | 0 of 24 | 1.36 |

**Cost.** On a congested link, the request for a lost message can wait 1.5 s longer. Faulty peers can cause that wait by sending messages.

**Tests.** `TestOnlyArrivalsOnACongestedLinkDeferAStall`, and the test above, which is unchanged.

## The remaining tail

Under rules version 5 the test failed again, with 3.25 s.

**Cause.** The first requests of a congestion are not deferred, because no response has been late yet. In the two traced seeds, they arrived just after their round was certified.
Up to three peers then each repeated the same three blocks of 29 KB, ahead of their own next block.

**Fix.** The certificate held the requester's own acknowledgement of those blocks, so a response now omits them. That needs no timer.
It applies only if the request lists the requester's own block of that round and no certificate for the slot, so a replica with an empty disk gets every block at once.

| Build | Seeds with a round of over 3 s | Longest round (s) | The test's seed (s) |
|---|---|---|---|
| Before | 4 of 48 | 3.94 | 3.25 |
| After | 0 of 48 | 2.37 | 1.30 |

**Cost.** A replica whose restored disk has its own block of a round, but lacks a block that it acknowledged there, needs one more request.
A peer can still repeat its own uncertified block.

Only blocks above 16 KiB are omitted. Omitting all of them raised the longest wait of `TestByzantineLagKeepsTheWaitBounded` to 12.2 s. The 48 seeds were run before that threshold.
