# A queue item of format 1 disabled the alert on overdue items

**Found by** an independent model tester of the commands.

**Symptom.** `quorate_queue_oldest_age_seconds` was 0 for its cause.

**Cause.** The oldest item had no time.

**Fix.** Its age counts from the first record of its committee that has one.

**Cost.** A binary search over the log, whose records are cached.

**Test.** The test of the loaded format 1 fixture in `internal/migration/compatibility/migration_test.go`.
