# Restored copies from before an upgrade continued on a timer

**Found by** an independent model tester of the restore fixes.

**Symptom.** Three of four machines were restored from file copies that predated the upgrade. They became ready after `cold_start_wait`, and certified the denial of an approved claim.

**Cause.** A store without a marker, beside no `witness.json`, counted as one that is upgraded in place.

**Fix.** Before its first write to such a store, the node compares each file's modification time with its birth time. A node appends to its logs and its manifest while it runs. A copy is modified before its birth if the tool preserves times, and otherwise just after it. The store counts as the original only if no file predates its birth, and one was written for longer than 1 s plus 1 s per MB. Any other gets the marker of a restored store, so the result outlasts a restart.

Counting every unmarked store as restored needs no threshold, but an upgrade with a full stop and one dead node or unused client key would then need `accept-loss`.

**Cost.** This is a heuristic. It misses a copy on a file system without birth times, and a slower copy that does not preserve times. An original that ran only briefly, or, until [a later fix](upgrade-taken-for-a-restore.md), one that was once moved with `cp -a`, may count as restored; a rolling upgrade is not affected by that.

**Test.** `TestCopyOfAnUnmarkedStoreIsDetected` in `internal/node/storage`.
