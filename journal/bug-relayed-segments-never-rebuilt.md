# Shards of a relayed author were neither rebuilt nor counted as at risk

**Found by** an independent model tester of the fixes to recovery.

**Symptom.** With two dead links and two stopped nodes, segments had no spare shard while `quorate_at_risk_segments` stayed 0. One dead link also kept
the rebuild progress of both its ends below 1.

**Cause.** A holder left those shards to their author for as long as the link was down.

**Fix.** It rebuilds them like any other if its direct peers suffice, and otherwise after 5 minutes.

**Cost.** A lasting partition causes downloads of f+2 shards for each deferred one.

**Test.** `TestDeferredShardsAreRebuiltWhileThePartitionLasts`.
