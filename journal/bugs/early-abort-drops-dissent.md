# An early abort dropped timely denials, and a retry was paid

**Found by** an independent model tester of the ledger.

**Symptom.** Nine approvals failed the checker after 0.5 s, and four fraud denials followed after 2 s. The abort recorded no denial, so a retry was owed $4,325 without a hold. With the
denials first, the retry was held.

**Cause.** An abort was decided once no ballot could change its reason. The missing ballots could still change the dissent that the record keeps for a retry.

**Fix** (rules version 4). Aborts and verdict commits [wait for all ballots](claim-paid-before-dissent.md).

The revote also depended on the order, and [is gone](revote-adds-wrong-commits.md).

An independent model tester of that fix then had an early abort of version 3 paid, by a retry after the activation. An abort of versions 2 and 3 that lacks a ballot, and
whose reason is not `expired`, now holds every later commit. The late ballots themselves are not consulted, because a hold must follow from the records alone.

**Cost.** A weaker outcome waits for the slowest model. An early abort that is in the queue at the activation needs a person, even if its late ballots agreed.

**Tests.** `TestLastBallotsCount`, `TestEarlyAbortOfRulesVersion3HoldsARetry`, and `TestBallotOrderDoesNotChangeTheEffectOfADecision`, which draws ballots, orders, tiers, payout limits, retries and amendments.
