# One lost bucket kept `take-over` from the other

**Found by** a model tester of the archive (archive-12).

**Symptom.** After the loss of all disks and one of two buckets, payments never resumed.

**Cause.** `take-over` stopped at the first error, and `set-archive` waited for an archiver that could not write yet.

**Fix.** After an accepted loss, `take-over` takes the readable bucket, and exits with 1 and the next step for the other. Without an accepted loss it still refuses,
because the old owner might pay through the unreadable bucket, and no admin has signed otherwise. `accept-loss --lost-bucket` keeps the check of the surviving bucket.

**Cost.** One listing of each bucket.

**Test.** `TestRestoreFinishesWithoutOneOfTwoBuckets`.
