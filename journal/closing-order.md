# Standing and the order in which tallies close

**Problem.** At 7,000 claims a second with lagging replicas, a whole honest family was abstaining for 9 s. The detectors take claims in the order in which their tallies
close, and that order depends on the votes. One liar can choose it: it votes at once where its victim dissents and withholds elsewhere, or the reverse.
A burst then scores the victim's ordinary 3% in a row. `TestLiarCannotDemoteAReplicaByChoosingWhichTalliesCloseTogether` reproduces that.
The run at 7,000 a second fits this cause, but its votes were not kept.

| option | result |
|---|---|
| Score in admission order. | Not built. It would keep the scores of every closed tally in the snapshot, and let one withheld vote delay all detection until the expiry. |
| Widen the two divergence detectors by the number of open tallies, and drop the test of the newest 20 votes. | No order demotes the victim. Four liars that start in a burst aborted 58 claims instead of 15, which `TestLiarsThatStartInABurstAbortFewClaims` refuses. |
| Widen them, and keep that test unless nearby open tallies hold three recent agreeing votes of the replica (chosen). | Both tests pass. |

The baselines and the detectors of blocking still take the closing order. A chosen order can therefore cause a needless recalibration, and probably
a brief correlated pair during a burst of hard claims. Widening those detectors would let real blockers abort several times as many claims first.

Six frontier rows of a million claims were run again: `poison`, `poison-pairs`, `poison-greedy`, `poison-revote-pairs`, `hard-poison` and `hard-drift`. Their
shares and wrong commits did not change, and the 93 claims of `hard-drift` with an abstaining honest replica became none.
