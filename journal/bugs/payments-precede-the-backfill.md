# Payments were shown before their records were in a bucket

**Found by** the tester of the archive (archive-1).

**Symptom.** The feed showed 600 payments while the bucket lacked the first 512 records. After the loss of all disks, `restore` failed.

**Cause.** A bucket's first checkpoint precedes the backfill, and the nodes took its size for the archived one.

**Fix.** Nodes also read `backfill.json`; see [the design](../archive-watermarks.md#payments). A first checkpoint now also follows the manifest and the first snapshot if the bucket was emptied.

**Cost.** One more read for each new checkpoint. Payments wait for the whole backfill of a new bucket, and of one whose `backfill.json` is deleted, unless the other bucket is full.

**Tests.** `TestPaymentsWaitForTheBackfill` and `TestPaymentsResumeBeforeTheBackfillOfInheritedRecords`.
