# An early abort dropped timely denials, and a retry was paid

**Found by** an independent model tester of the ledger.

**Symptom.** Nine approvals failed the checker after 0.5 s, and four fraud denials followed after 2 s. The abort recorded no denial, so a retry was owed $4,325 without a hold. With the
denials first, the retry was held.

**Cause.** An abort was decided once no ballot could change its reason. The missing ballots could still change the dissent that the record keeps for a retry.

**Fix** (rules version 4). Aborts and verdict commits [wait for all ballots](bug-claim-paid-before-dissent.md).

The revote also depended on the order, and [is gone](bug-revote-adds-wrong-commits.md).

**Cost.** A weaker outcome waits for the slowest model.

**Tests.** `TestLastBallotsCount`, and `TestBallotOrderDoesNotChangeTheEffectOfADecision`, which draws ballots, orders, tiers, payout limits, retries and amendments.
