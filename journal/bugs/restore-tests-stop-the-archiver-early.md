# Two tests of the restore depended on when their archiver stopped

**Found by** a run of the CI beside other load. Both tests were wrong, and the system was right.

**`TestPaymentsResumeBeforeTheBackfillOfInheritedRecords`** failed 2 of 84 runs. Its archiver stopped once all tiles existed, which can precede the write of `backfill.json`.
The earlier generation then proved no copy, and payments rightly waited. The failing run that logged it had that gap. `archiveLog` now waits for the file too.

**`TestRestoreFollowsTheArchiveFromADroppedBucket`** failed once. One archiver stopped before it had finished the dropped bucket, so the next gave that bucket all 48 records, and `accept-loss` rightly found nothing missing.
The test now hides the bucket from both.

Two more failed in the next run, which shared its machine and disk with another.

**`TestArchiverDoesNotEndAColdStartBeforeTheGatewayReports`** let its payer reach running nodes before it had its cursor. It now stops them first.

**`TestArchiverRepairsTheRecordThatBlocksEvictionAheadOfItsScrubs`** found three votes instead of four. Forty concurrent copies showed that such a vote misses the fixture's expiry of 2 s while the disk stalls, before any eviction. The expiry is now 8 s, and the assertions are unchanged.

The mutant `unusable-reply-shows-health` had become equivalent, because the reply's text now leaves the evaluation before the queue judges it. It tests the reason instead.
