# A queue on a slow link was taken for a long round trip

**Found by** two independent model testers, of the core and of the network, as a regression of the [catch-up of distant replicas](distant-replicas-lose-votes.md#a-restart-under-load).

**Symptom.** A node with a link of 8 Mbit/s stayed behind for over two minutes after a restart. On 10 Mbit/s, a catch-up downloaded 33 MB instead of 19 MB.

**Cause.** The one probe of a new connection waited behind the data that all peers send to it, and measured 0.7 to 1.5 s on a round trip of 10 ms. Responses then grew beyond the 0.5 s
after which another peer is asked for the same rounds. The duplicates kept the link full, so few responses were fast enough to correct the measurement.

**Fix.** Probes repeat while the round trip seems long, and the least result counts. Until three of them agree within 1/32 on more than f connections, the replica also waits for
that round trip before it asks another peer. A response that causes a duplicate therefore halves its size limit, as it did before, and the queue drains. A clearly shorter result voids the agreement.

The table has the seconds from a restart until the nodes are ready, on real processes with real TCP (BBR) at 11 claims a second. The fixed build also [defers stalls](stall-requests-repeat-queued-blocks.md).

| Links | `3d9bd7d` | With the regression | Fixed |
|---|---|---|---|
| Four of 8 Mbit/s, queue of 0.2 s | 29 to 38 | 19 to 33, but one lagged until 132 | 17 to 21, and no lag after that |
| One of 10 Mbit/s, queue of 1 s, needed for the quorum | 18.2 to 20.5 in 6 runs | 29.9 and 31.2 | 18.5 to 23.1 in 5 runs |
| Round trip of 0.6 s | not in 60 | 15 to 18 | 19 to 21 |
| Round trip of 2 s | not in 50 | 50 to 53 | 51 to 53 |

**Cost.** A distant replica sends each distant peer one empty request in each round trip. A queue that stays constant for three probes still passes for a round trip, until a probe is faster.
On the link of 10 Mbit/s, three of five catch-ups still took about 3 s longer than with `3d9bd7d`.

**Rejected.** Always waiting for the measured round trip. At 2 s, a response then took up to 6 s on its one TCP window, and the nodes were not ready after 60 s.
Letting responses grow only on a stable round trip gave 19.4 and 19.8 s on the link of 10 Mbit/s, but at 2 s the nodes again fell further behind.

**Tests.** `TestResponseThatKeepsItsSizeCausesNoDuplicateRequest` and `TestProbesDistinguishAQueueFromALongRoundTrip`.
