# An early commit skipped a payout tier

**Found by** an independent model tester of the ledger.

**Symptom.** Above $10,000, a tier demanded 12 supporters. Five approvals of $10,000 and six of $10,100 were paid if one of the higher ones came last, and reached a person otherwise.

**Cause.** The early commit took its tier from the median of the ballots at hand, which later ballots could raise. The holds for a token's payout limit and for an amendment depend on that median too.

**Fix** (rules version 4). An early commit needs [a median that no missing ballot can move](early-payout-depends-on-order.md). The first fix only bounded that median. An amendment waits for all ballots.

**Cost.** Those claims wait for the slowest model.

**Tests.** `TestLastBallotsCount` and `TestBallotOrderDoesNotChangeTheEffectOfADecision`.
