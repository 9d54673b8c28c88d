# A restore read a dropped bucket, and `accept-loss` voided paid claims

**Found by** two model testers, of the archive and of membership changes (archive-2, membership-1).

**Symptom.** With node backups from before `set-archive`, the runbook kept 22 of 122 records without a flag. A paid claim was then certified as a denial.

**Cause.** `restore` and the nodes took the buckets from the backup, and ignored the `set_archive` records that they had just read.

**Fix and cost.** See [the design](../restore-buckets.md).

**Tests.** `TestRestoreFollowsTheArchiveFromADroppedBucket` and `TestGatewayRevealsAMoveThatTheDroppedBucketLacks`.
