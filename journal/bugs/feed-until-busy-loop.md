# A long poll with `until` used a whole core

**Found by** three independent model testers.

**Symptom.** With two committees, of which one had a record after `until`, a waiting feed request spun until its `wait` ended.

**Cause.** The wait ended for any record after the cursor, but the cursor never passes the end of the period.

**Fix.** `WaitPeriod` ignores a committee whose next record is past the period, until that holds for all.

**Cost.** None.

**Test.** `TestWaitForAPeriodIgnoresACommitteeThatHasFinishedIt` in `client`.
