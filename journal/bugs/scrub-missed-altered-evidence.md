# The scrub missed altered evidence

**Found by** the archive's author, as a limit (KB5).

**Symptom.** An altered part, or a rationale that a writer of the bucket had removed, stayed so although the other bucket was intact.

**Cause.** The scrub only checked that objects exist.

**Fix.** [A second scrub cursor verifies the content](../archive-slots.md), and compares it with the nodes, the other bucket and the log. That entry has the limits with one bucket.

**Cost.** About 27 MB of reads every 10 s for each bucket.

**Test.** `TestTheScrubRepairsAlteredContentFromTheOtherBucket` in `internal/archive/archiver`.

**With one bucket,** up to f removed rationales looked like withheld ones. Nodes evict from one bucket only if it has versions, so the removal leaves the earlier index. For a pack that lacks a rationale,
`archive verify` and the quick scrub now read the earlier versions of its index, and fail with the version to restore. That costs a listing and a few reads for each such pack. `verify` skips it without the permission.

**What remains.** Once that version is deleted or has expired, the bucket equals one in which the authors withheld their rationales, so no check of the bucket can tell.
No fix can bring the text back then, because the nodes have evicted it and the bucket was its only copy. A second bucket, or a policy that keeps earlier versions, prevents the loss.
A certified list of the withheld rationales would only rename the loss in reports. It was not built: a faulty author can supply its rationale to some readers alone, so the nodes would have to agree on each absence in the log.
`TestEarlierIndexVersionRevealsARemovedRationale` covers both, the second as an expected failure.
