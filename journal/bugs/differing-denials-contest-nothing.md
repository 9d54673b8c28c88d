# Four denials with different reasons contested nothing

**Found by** an independent model tester of the core.

**Symptom.** Nine approvals were paid although four families denied the claim, each for another reason. The same ballots would not have given a verdict commit.

**Cause.** A semantic commit was checked only against rivals that agree on a whole form, so the stronger outcome had the weaker test.

**Fix** (rules version 4). A contested verdict also prevents a semantic commit. Calibration counts such rivals as blockers, so liars gain nothing by varying their reasons.

**Cost.** Those claims abort as `contested`.

**Tests.** `TestDenialsForDifferentReasonsContestAnApproval` and `TestPairThatBlocksWithDifferentReasonsBecomesCorrelated`.
