# "Newest decisions" omitted a committee after a gateway restart

An independent model tester of the console found it in Chromium.

- **Symptom:** The overview showed older decisions of committee 1 and none of the newer ones of committee 0. Events were out of order too.
- **Cause:** The lists kept the feed's order, which holds only within a committee.
- **Fix:** Records are inserted by certified time, and the oldest is dropped.
- **Cost:** A binary search for each record.
- **Test:** `TestPagesOfTwoCommitteesDuringOutages` and `TestOlderRecordsOfAnotherCommitteeDisplaceNoNewerOnes`.
