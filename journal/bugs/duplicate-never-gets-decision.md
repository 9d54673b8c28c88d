# A repeated submission could miss its decision

**Found by** a model's review of the design.

**Symptom.** If the client refused reads for a moment, for example because of its disk, the repeat of a decided claim stayed pending for good, and its waiter remained.

**Cause.** The read of the existing decision was repeated only after `ErrNotFound`. The log follower had already passed that record.

**Fix.** The read is repeated until it returns the decision or proves that the attempt is pending.

**Cost.** None.

**Test.** `TestDuplicateGetsItsDecisionAfterATransientRefusalOfReads` in `client`.
