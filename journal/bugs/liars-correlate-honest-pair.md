# Liars made honest supporters a correlated pair

**Found by** an independent model tester of batch input and faulty replicas.

**Symptom.** The honest replicas agreed within 0.8% on 11,500 claims, which all committed. Three liars gave the highest amount whose window omitted only the two lowest
honest amounts. Those two replicas became a correlated pair, and a claim that they denied was paid. Four liars correlated all honest pairs.

**Cause.** A ballot counted as a rival if it was outside a window, and liars can choose the edges of the largest window. Calibration charged the replicas outside it,
although the decision rule committed another window. [The earlier fix](liars-mute-a-supporter.md) covered only divergence.

The decision rule had the same mistake. Liars of several families contested the honest window, and the omitted honest replicas contested that of the liars.
On 13 nodes, 566 of 600 such claims got only a verdict commit.

**Fix** (rules version 4). Honest amounts bracket the median of nine supporters, so rivals are now measured against that median.

- Calibration counts no ballot that agrees with the median of the leading window, or of any window that can commit. That holds for divergence, blocking and pairs.
- With fewer than nine supporters the median may be a liar's. A replica that agrees with five others then blocks no form.
- If every window is contested, the decision rule ignores the rivals that agree with a window's median. All 600 claims are now semantic commits.
  Uncontested windows come first, so every earlier semantic commit keeps its payout.

Changing only calibration would let liars block every payment without limit: two low amounts, nine in the middle and two high ones do not show which pair lies, so neither can be charged.

**Cost.**

- Two replicas no longer stop a payout that is within the tolerance of the amount of either.
- A verdict commit waits for the ballots that could move a median to its rivals.
- Earlier builds of rules version 4 gave such claims a verdict commit. A node refuses to start if it must replay one, and its audit bundle no longer matches the rule. No golden commit changed.

On 100,000 claims of seed 7, 46 of the 47 frontier cases gave identical output, and `hard-poison-half` had one more semantic commit.

An independent model tester showed that the first version ignored tiers. Two liars agreed with a window of nine that could not commit, and blocked nearly all of 20,000 payouts without a charge. Such a window now exempts nobody, as `TestOnlyLiarsAreChargedForBlockingAPayoutOfATier` shows.

**Limit of rules version 4.** Scores use the ballots and standings at the close of a tally. If the honest amounts exceed one window, late ballots can move the median away from a replica that agrees with the payout.

**Tests.** `TestNoScoreCountsAReplicaThatAgreesWithTheCommit`, `TestNoScoreCountsHonestReplicasThatAgreeWithEachOther` and `TestLiarsThatBlockNineAgreeingReplicasAreCharged`, on 10,000 seeds each.
The ballots of `TestResolutionThatAgreesWithTheMajorityRefundsNoNearbyAmount` now commit, so one of them changed. It still fails without the guard that it covers.

`TestLateBallotsChargeNoReplicaThatAgreesWithTheCommit` shows that limit: with amounts spread over 3.5% and two late ballots, 8 scores in 2,000 claims counted such a replica.
Rules version 5 no longer guesses which form could commit. The ledger tells calibration which ballots agree with the certified form, and none is counted.
