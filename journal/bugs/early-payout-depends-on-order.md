# The order of a claim's ballots decided whether its amendment was held

**Found by** an independent model tester of rules version 4.

**Symptom.** Seven replicas answered $4,000 and six $4,040, on a claim and on its amendment. With three low answers last, the claim paid $4,040, and the amendment was held as a decrease.

**Cause.** An early commit paid the median of the ballots at hand. The property test allowed that, and skipped the amendments that followed.

**Fix** (rules version 4). An early commit needs a median that no missing ballot can move. That replaces the separate bounds for [tiers and payout limits](early-commit-skips-tier.md).
Exempting a decrease within the tolerance was rejected without a run, because the order would then matter at the edge of the tolerance.

**Cost.** There is none if seven models state the same amount. Otherwise an approval waits for all ballots, and beside one silent replica until the expiry.
The default simulated models vary every amount. On the virtual clock, their p99 with racing calls rose from 6.3 s to 7.4 s, and that of a burst across sites from under 9 s to 10.0 s.

**Tests.** `TestBallotOrderDoesNotDecideWhetherAnAmendmentIsHeld`, and `TestBallotOrderDoesNotChangeTheEffectOfADecision`, which now compares every payout.
