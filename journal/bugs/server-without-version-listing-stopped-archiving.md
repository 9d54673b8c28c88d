# A server without version listings stopped the archiver

**Found by** the operator tester (operator-4).

**Symptom.** On a server that answers `ListObjectVersions` with 501, the first erasure stopped the recent cursor.

**Cause.** The archiver listed versions even in a bucket that has none, and a failed follow-up failed the step.

**Fix.** A failed listing is no error if the bucket has never been versioned, or the server has no versioning. [Follow-ups no longer stop the recent cursor](corrupt-index-stopped-archiving.md).

**Cost.** None.

**Test.** `TestAServerWithoutVersioningHasNoVersionsToDelete` in `internal/archive/bucket`.
