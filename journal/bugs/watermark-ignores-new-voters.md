# A complete page could omit shown payments after a change of the voters

**Found by** a lead of an earlier tester, and confirmed only in a unit test.

**Cause.** The bound on shown payments rests on two quorums that share an honest node. Quorums of different memberships need not, and a promoted learner that reads no bucket reported the size at its start.

**Fix.** A node takes a new baseline in each membership epoch.

**Cost.** After a change of the voters, the payments feed waits until a bucket has that record.

**Test.** `TestArchivedSizeIsZeroUntilItCoversEveryRecordThatMayHaveBeenReleased` in `internal/archive`.
