# The scrub missed altered evidence

**Found by** the archive's author, as a limit (KB5).

**Symptom.** An altered part, or a rationale that a writer of the bucket had removed, stayed so although the other bucket was intact.

**Cause.** The scrub only checked that objects exist.

**Fix.** [A second scrub cursor verifies the content](../archive-slots.md), and compares it with the nodes, the other bucket and the log. That entry has the limits with one bucket.

**Cost.** About 27 MB of reads every 10 s for each bucket.

**Test.** `TestTheScrubRepairsAlteredContentFromTheOtherBucket` in `internal/archive/archiver`.
