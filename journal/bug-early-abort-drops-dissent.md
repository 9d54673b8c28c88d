# An early abort dropped timely denials, and a retry was paid

**Found by** an independent model tester of the ledger.

**Symptom.** Nine approvals failed the checker after 0.5 s, and four fraud denials followed after 2 s. The abort recorded no denial, so a retry was owed $4,325 without a hold. With the
denials first, the retry was held.

**Cause.** An abort was decided once no ballot could change its reason. The missing ballots could still change the dissent that the record keeps for a retry.

**Fix** (rules version 4). Aborts and verdict commits [wait for all ballots](bug-claim-paid-before-dissent.md).

The revote had the same kind of fault. It starts while first ballots are missing, so their order chose who was asked again, and a second ballot could add a contest. A second ballot now counts only
if the final first ballots call for it. The early request remains, because four silent replicas would otherwise delay every revote until the expiry. Counting every second ballot regardless
of order would require asking all replicas twice. The seeded property found one more fault in the first version of this fix: the early request must ignore the second ballots that have already arrived.

**Cost.** A weaker outcome waits for the slowest model. A second ballot that turns out to be unnecessary is ignored, even if it dissents.

**Tests.** `TestLastBallotsCount`, and `TestBallotOrderDoesNotChangeTheEffectOfADecision`, which draws ballots, orders, tiers, payout limits, revotes, retries and amendments.
