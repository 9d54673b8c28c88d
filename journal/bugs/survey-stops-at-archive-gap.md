# The survey of rationale shards stopped at an archive gap

**Found by** the model that fixed [the back-fill below a lost entry](lost-entry-stops-backfill.md), by reading the code.

**Symptom.** With a permanent gap in its archive, a node compared no later vote with its shards. Its survey neither rebuilt nor counted the missing shards of those votes.

**Cause.** The survey had one cursor, which waited at the first gap.

**Fix.** It continues after each gap, keeps the skipped ranges, and reads each part of them once the back-fill has supplied it. The all-clear still requires every vote. No fix is left to try.

**Cost.** One read for each gap in each survey. A new disk now rebuilds shards during its back-fill.

**Test.** `TestScanReadsEachVoteOnceAroundAShrinkingArchiveGap` in `internal/node/rationale/repair`.
