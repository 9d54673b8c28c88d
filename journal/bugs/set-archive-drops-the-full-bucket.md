# `set-archive` and `apply` dropped the only full bucket

**Found by** the testers of the archive and of the review's leads (archive-5, archive-6, leads-12, leads-13).

**Symptom.** The command succeeded although the kept bucket was altered, emptied after the proposal, or filled while the other was not mounted. It also left evicted claims in one unversioned bucket without a word.

**Cause.** It trusted the archiver's cursor, and only when the command was signed.

**Fix and cost.** See [the design](../archive-watermarks.md#dropping-a-bucket). A single copy needs `--allow-single-copy`.

**Tests.** `TestSetArchiveAndApplyDropABucketOnlyAfterReadingTheOtherBack` and `TestSetArchiveKeepsABucketWhoseMountPointTheArchiverHasRefilled`.
