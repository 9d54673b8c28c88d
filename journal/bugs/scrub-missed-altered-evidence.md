# The scrub missed altered evidence

**Found by** the archive's author, as a limit (KB5).

**Symptom.** An altered part, or a rationale that a writer of the bucket had removed, stayed so although the other bucket was intact.

**Cause.** The scrub only checked that objects exist.

**Fix.** [A second scrub cursor verifies the content](../archive-slots.md), and compares it with the nodes, the other bucket and the log. That entry has the limits with one bucket.

**Cost.** About 27 MB of reads every 10 s for each bucket.

**Test.** `TestTheScrubRepairsAlteredContentFromTheOtherBucket` in `internal/archive/archiver`.

**With one bucket,** up to f removed rationales looked like withheld ones. Nodes evict from one bucket only if it has versions, so the removal leaves the earlier index. For a pack that lacks a rationale,
`archive verify` and the quick scrub now read the earlier versions of its index, and fail with the version to restore. That costs a listing and a few reads for each such pack. `verify` skips it without the permission.

**What remains.** Once that version is deleted or has expired, the bucket equals one in which the authors withheld their rationales, so no check of the bucket can tell. A certified list of the withheld ones could, and was not built.
`TestEarlierIndexVersionRevealsARemovedRationale` covers both, the second as an expected failure.
