# Shards of a relayed author were neither rebuilt nor counted as at risk (partly open)

**Found by** an independent model tester of the fixes to recovery.

**Symptom.** With two dead links and two stopped nodes, segments had no spare shard while `quorate_at_risk_segments` stayed 0. One dead link also kept
the rebuild progress of both its ends below 1.

**Cause.** A holder left those shards to their author for as long as the link was down.

**Fix.** It rebuilds them like any other if every quorum has enough members that it reaches directly. With more relayed peers the bug remains,
although the holder withholds its all-clear. A first fix also rebuilt through the relay. Another tester showed that this filled a common neighbor's
link of 15 Mbit/s and stopped all decisions. A count that downloads no shard, or a rate limit on relayed rebuilds, is untried.

A restart caused the same stall, also in earlier releases, because only segments since the route's start were deferred. Now all of that author's are.

**Cost.** A holder with many relayed peers rebuilds none of their older shards either.
A few lasting dead links cause downloads of f+2 shards for each deferred one.

**Test.** `TestRestartedHolderRebuildsNoDeferredShardThroughTheRelay` and
`TestDeferredShardsAreRebuiltOnlyIfDirectPeersMustHoldEnough`. Expected to fail: `TestDeferredShardsAreRebuiltBesideTwoDeadLinks`.
