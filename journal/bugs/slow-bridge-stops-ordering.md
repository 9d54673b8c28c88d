# A partition stopped ordering if its only bridge was slow

**Found by** a model developer, in an additional schedule of the [fourth check of the promises](../promise-check-4.md).

**Symptom.** Nodes 0 to 5 were cut from 7 to 12 at 11 claims a second. Node 6 reached all, on a link of 15 Mbit/s. Rounds took up to 20 s, and no claim was decided for 52 s.
The bridge relayed 12 to 14 Mbit/s throughout, against 5.5 without the limit. No answer was wrong.

**Cause.** The [need](../partial-partitions.md#the-floor) is 6 to 9 Mbit/s, but each reaction to a late packet added bytes to the same queue.

1. After 0.5 s, an author sent its deferred shards too, which triples the shards.
2. After 0.75 s, a broadcast was sent again for each target.
3. After 2.25 s, each unacknowledged packet was repeated on the same path every 1.5 s.
4. After 3 s of silence a tunnel is replaced, and its shards in flight are sent again.

An earlier attempt removed only the third, and showed no gain.

**Fix.** The first two bound what a Byzantine holder or forwarder can delay, so their timeouts must not follow anything that those nodes control. An acknowledgement is such a thing.
A node with a relayed route therefore pings each intermediate node, on the connection that carries the frames. Both timeouts grow by four times the shortest queue among the common neighbors, up to 4 s.
That is one measurement for all sessions through a node, and one honest neighbor bounds it. A queue under 250 ms changes nothing. A single path also repeats no packet while its acknowledgements advance.

Each row lists runs of `scenarios/slow-bridge.yaml`: 13 processes on four cores, a partition of 45 s and 625 claims. Compilers and tests shared the cores.

| Build, at 15 Mbit/s | Refused | Wait p99 (s) | Longest pause (s) |
|---|---|---|---|
| Before | 31%, 32% | 54.0, 55.7 | 39.2, 39.2 |
| A fixed 3 s more for the first reaction | 0 | 10.0 | 2.4 |
| A fixed 3 s more for the second and third | 0 | 10.4 | 4.3 |
| Fixed | 0, 0 | 10.5, 10.8 | 3.4, 4.0 |

At 11 Mbit/s, which is near the need, the fixed build refused none, but the p99 was 41.6 and 39.1 s. Removing the fourth reaction too gave 44.9 s, and was not kept.
A later run on two cores had a p99 of 46.1 s, and admission alone took 11.5 s at the median. No limit of admission counts the length of a round.
`TestClaimsBehindASlowBridgeAreRefusedOrDecidedInTime` is expected to fail. It has rounds of that length on a virtual clock, and no relay.

**Cost.** Four pings a second to each intermediate node, and none without a relayed route. Behind a congested neighbor, a Byzantine holder or forwarder can delay a message by up to 4 s more.

**Tests.** `TestBroadcastCrossesACongestedCommonNeighborOnce`, `TestQueueOfTheRelayReleasesNoDeferredShard` and `TestQueuedPacketsDoNotCrossTheOnlyCommonNeighborTwice` fail without the fix.
`TestOneCongestedCommonNeighborDelaysNoResend` and `TestHonestCommonNeighborBoundsTheDelay` keep the bound.
