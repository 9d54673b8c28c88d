# Retention did not erase an overturn that preceded a stall

An independent model tester found it on real processes. It was an unreleased regression of [the fix for later overturns](retention-drops-later-overturn.md).

- **Symptom:** Ordering stalled for 20 s after an overturn, and the horizon lay 15 s into the stall. The export marked its claim as dropped, but all four nodes kept the narrative after the erasure.
- **Cause:** The export used the record's time plus 4 s. Deletion used the entry that closes the overturn, which had the first certified time after the stall.
- **Fix:** The closing entry has the record's time plus 4 s. The later entries of its commit no longer count the overturn as open.
- **Cost:** None. [An older open claim](dropped-claim-stays-on-disk.md) can still keep an overturn on disk.
- **Test:** `TestRetentionDeletesAnOverturnBeforeAStallExactlyIfItIsReportedAsDropped`.
