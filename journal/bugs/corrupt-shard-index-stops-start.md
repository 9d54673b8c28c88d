# A corrupt shard index stopped every start

**Found by** an independent model tester of the operator's tools, as a lead.

**Symptom.** After a flipped bit in a table of `rationales/index-v1`, the node exited at each start until the operator deleted the index.

**Cause.** The node rebuilt the index only if opening it failed, which reads few tables.

**Fix.** A read or a compaction that finds corruption leaves a `CORRUPT` file in the index, and the next open rebuilds it. If the replay at the start finds it, the node opens the index again at once. Otherwise it still exits, and needs only a restart.

**Cost.** None.

**Test.** `TestCorruptIndexTableIsRebuiltWithoutTheOperator` in `internal/node/rationale`.
