# A marked rehearsal took an empty bucket of the original

**Found by** a model tester of the restore fixes (restore-1).

**Symptom.** The copy wrote a bucket that the original's log named and its archiver had not written yet. The original then refused that bucket.

**Cause.** The copy took every bucket without a manifest for its own.

**Fix.** It takes one only if a `set_archive` record after its own accepted loss names it. That costs one read of the rehearsal's own records for each attempt.

**Test.** `TestMarkedRehearsalWritesNoEmptyBucketOfTheOriginal`.
