# Honest replicas that block many claims for long are muted

**Found by** the project's own review of its calibration. **Open.**

**Symptom.** Two honest replicas that alone are right about more than 1.25% of all claims become a correlated pair once they have used their allowance of 10,000 claims.
The claims that only they deny are then paid.

**Cause.** Their votes are the same as those of two liars that block right commits. The ledger has no reference answer, so any rule treats both alike.

**Attempts.** [The allowance](bug-sorted-batch-mutes-dissenters.md) ends the short cases.
Deleting the pairs ends the rest, but liars that take turns under another prompt version then block every claim for ever, which `TestOnlyCorrelatedPairsStopLiarsThatAlternate` shows.
One remedy is untried: adjusters' resolutions are reference answers, and could restore the allowance of the dissenters that they uphold.

**The pairs do not explain the added wrong commits of rules version 3,** which were suspected of that. These are `quorate sim frontier --seed 7 --claims 1000000` at 27d6b8c.
Each cell is semantic commits; wrong commits. `hard-healthy` and the cases with colluding pairs were the same in both builds, whereas
[a change of the revote](bug-revote-adds-wrong-commits.md) moved them.

| Case | With pairs | Without |
|---|---|---|
| `poison` | 856,817; 0 | 827,685; 0 |
| `poison-half` | 907,630; 0 | 872,753; 0 |
| `hard-poison` | 841,631; 6,944 | 807,535; 6,920 |
| `hard-poison-half` | 890,534; 9,168 | 851,697; 9,159 |

**Test.** `TestLastingHonestDissentKeepsItsContests` is expected to fail.
