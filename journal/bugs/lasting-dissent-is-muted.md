# Honest replicas that block many claims for long are muted

**Found by** the project's own review of its calibration. **Fixed,** under rules version 4 only for claims that adjusters resolve.

**Symptom.** Two honest replicas that alone are right about more than 1.25% of all claims become a correlated pair once they have used their allowance of 10,000 claims.
The claims that only they deny are then paid.

**Cause.** Their votes are the same as those of two liars that block right commits. The ledger has no reference answer, so any rule treats both alike.

**Attempts.** [The allowance](sorted-batch-mutes-dissenters.md) ends the short cases.
Deleting the pairs ends the rest, but liars that take turns under another prompt version then block every claim for ever, which `TestOnlyCorrelatedPairsStopLiarsThatAlternate` shows.

**Fix** (rules version 4). A resolution is a reference answer. It subtracts one claim from the detectors of each dissenter that it upholds.
A node may lack the archived votes, so the explanation of a contested decision now lists its `dissents` and its `leading_answer`.
A first version lacked the latter, and refunded liars whose amount was just within the tolerance of the majority's median.

Liars gain at most one claim for each on which a person has agreed with them, and retries earn nothing more. In the test, ten upheld denials let a pair contest exactly ten more claims, namely those ten.
A larger refund would let a sample of resolutions suffice, but liars that are right on a few hard claims could then block many others. It was not built.

**Cost.** About 100 bytes for each dissenter in the record of a contested decision.

**What remained.** Dissenters are muted once 10,000 of their claims are unresolved. Until a person answers, the ledger's input is the same for honest dissenters and for liars,
so it can only mute both or let liars block every claim for ever. Overturning a paid claim refunds nothing, because a commit lists no dissents.
Nor does approving a unanimous amendment of another amount: nobody has then answered the disputed question, and liars can cast the same ballots. **For unresolved claims, no fix exists that still stops such liars.** A refund for overturns and a larger refund are untried, and both need a person's answer.

**The pairs do not explain the added wrong commits of rules version 3,** which were suspected of that. These are `quorate sim frontier --seed 7 --claims 1000000` at 27d6b8c.
Each cell is semantic commits; wrong commits. `hard-healthy` and the cases with colluding pairs were the same in both builds, whereas
[a change of the revote](revote-adds-wrong-commits.md) moved them.

| Case | With pairs | Without |
|---|---|---|
| `poison` | 856,817; 0 | 827,685; 0 |
| `poison-half` | 907,630; 0 | 872,753; 0 |
| `hard-poison` | 841,631; 6,944 | 807,535; 6,920 |
| `hard-poison-half` | 890,534; 9,168 | 851,697; 9,159 |

**Tests.** `TestUpheldDissentKeepsItsContests`, `TestUpheldDissentGivesLiarsNoFurtherContests`, `TestResolutionThatAgreesWithTheMajorityRefundsNoNearbyAmount` and `TestResolutionRefundsOnlyTheDissentThatItUpholds`.

## Fixed by rules version 5

A contest of marked replicas is [no longer ignored](../finalization.md). The claim commits with the hold `discounted_dissent`, until an adjuster resolves it or the admin waives that dissent.

In `TestLastingHonestDissentKeepsItsContests`, four replicas deny 20,500 claims and are marked. None of those claims is owed, and the 2,000 undisputed ones are.
