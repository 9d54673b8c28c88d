# Nodes counted segments as lost that no vote required

**Found by** an independent model tester of durability and recovery.

**Symptom.** A node's shard files were deleted after a crash had interrupted a dispersal. It paged for one lost segment, although every vote had its rationale.
Nodes also logged `too few shards remain` after retention.

**Cause.** The survey counted every unreadable shard, also one that no vote names. Its list of missing shards outlived the process, so a restarted node
surveyed it before it knew the retention horizon, and after an accepted loss had voided the votes. It also compared with the horizon only before its download.

**Fix.** A segment counts only if a vote that the current process has read requires it, and if it is still within the horizon after the download.

**Cost.** None beyond that of the [all-clear](all-clear-without-voted-shards.md).

**Tests.** `TestDamagedShardThatNoVoteNamesIsNotLost` and `TestLostCountFollowsOnlyTheCurrentVotes`.
