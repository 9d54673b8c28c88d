# A partition stops ordering if its only bridge is slow

**Open. Found by** a model developer, in an additional schedule of the [fourth check of the promises](../promise-check-4.md).

**Symptom.** Nodes 0 to 5 were cut from 7 to 12 at 11 claims a second. Node 6 reached all, on a link of 15 Mbit/s. Rounds took up to 20 s, and no claim was decided for 52 s.
The bridge relayed 12 to 14 Mbit/s throughout. Ordering resumed 18 s after four nodes were stopped, which removed their traffic. No answer was wrong. This is one run,
and earlier releases were not tried. Without the limit, the same partition relayed about 5.5 Mbit/s and delayed no claim beyond 25 s. The stall began before any shard was old enough for a repair.

**Cause.** The [need](../partial-partitions.md#the-floor) is 6 to 9 Mbit/s, but each reaction to a late packet adds bytes to the same queue. These four come from reading, and a test confirms the third.

- After 0.5 s, an author sends its deferred shards too, which triples the shards.
- After 0.75 s, a broadcast is sent again for each target.
- After 2.25 s, each unacknowledged packet is repeated on the same path every 1.5 s.
- After 3 s of silence a tunnel is replaced, and its shards in flight are sent again.

**Attempt.** A session with one intermediate node repeated no packet while its acknowledgements advanced, and a handshake that had timed out got 8 s at its next try. The test below then passed, but the schedule did not.
In one run on four cores, which were 78% busy, 1,101 of 1,681 admitted attempts met the 30 s, and the slowest took 96 s. The longest gap between decisions was 14 s. The unchanged build was not run beside it, so no gain is shown, and the change was not kept.

**A fix is left to try.** The first two reactions bound what a Byzantine holder or forwarder can delay, and by the same estimate they alone exceed 15 Mbit/s. A fix therefore needs congestion control
across all sessions through one node. The [guarantees](../../docs/reference/guarantees.md#5-claims-get-an-answer) assume a much faster link.

**Test.** `TestQueuedPacketsDoNotCrossTheOnlyCommonNeighborTwice` is expected to fail.
