# A restart of all nodes reported evicted rationales as lost

**Found by** an independent model tester of the core.

**Symptom.** After `SIGKILL` of all nodes of a cluster that evicts, `quorate_lost_segments` showed 222 to 920 for about 28 s, which pages. Nothing was lost.

**Cause.** A node executes its blocks again from its last snapshot, so its ledger's cutoff was below that of the shard files. The peers' cutoffs were as old, and could not show the eviction.

**Fix.** The shard index stores the highest cutoff before it deletes a file, and a scan counts no segment below it. It costs one row. Earlier releases ignore it.

**Test.** `TestEvictedSegmentIsNotLostWhileAllLedgersReplay`.
