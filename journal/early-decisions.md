# Deciding weaker outcomes early

## Problem

Under rules version 2, an abort or a verdict commit waited for every reachable replica. On the recorded answers of real
models, 5% of claims end that way, and they are also the slowest, so they made up the slowest 1%. An amendment that
the policy forbids waited for the slowest of 13 abstentions. Two kinds of second ballots added to the wait:

- A contested form that lacked one supporter got a revote, only so that calibration could charge its rivals.
- After half of the window, every dissenter of an undecided form is asked again, in case supporters equivocate later.
  The commit then awaited those ballots, because they could contest it.

## When an outcome is certain

Dissent is never erased, and only first ballots settle a contest. A form is therefore *viable* only if it can reach
f+1 supporters, which a revote needs, and no cast contest survives the support of every awaited ballot. Without a viable form,
no semantic commit and no further revote can follow. Only the awaited ballots then matter, and the verdict counts decide.

`TestWeakerOutcomeIsCertainExactlyIfEveryCompletionYieldsIt` compares this with every completion of up to three awaited
ballots, in both directions. The rule is conservative in two cases that the test does not draw: an amount less than one tolerance above a payout tier,
and a revote that could succeed only with replicas that are down.

The abort reason must be certain too. With 7 approvals, 3 denials and 3 awaited ballots, a cautious committee must abort,
but the reason may be `split_verdict` or `contested`, so the claim waits. The explanation's obstacle is one that holds in every completion.

## Standings that are about to change

A ballot is not the only thing that can change an outcome: dissenters can become abstaining. The first version ignored that. These are the
aborts among 3,300 claims when four replicas start to flip their verdicts 2 s into a burst of 2,000, on six seeds.

| option | aborts |
|---|---|
| rules version 2 | 1.1% to 1.3% |
| always decide early | 2.7% to 8.4% |
| not while an active replica has diverged on 10 of its newest 20 votes | 1.1% to 5.0% |
| not while one has diverged on its newest 4 (chosen) | 1.1% to 1.3% |

A liar can keep that condition true, but it can delay the same claims by withholding its ballots.

## Second ballots

| option | result |
|---|---|
| Keep the revote of a contested form. | Rejected: it cannot change the outcome. Calibration now charges the rivals of a form with t−1 supporters directly. |
| Request no precautionary ballot, and wait beyond the window once a ballot is discarded. | Rejected by reasoning: an equivocator could then delay the claims in flight beyond their window. |
| Request it, but do not await it once t first ballots support the commit. | Colluders reach exactly t. On 100,000 claims of recorded answers with four of them, wrong commits rose from 1,814 to 1,830. |
| The same from t+1 first ballots (chosen). | 1,814, as before; without liars 1,270, as before. On the simulated hard claims with colluders, 1,192 against 1,189. |

The cost in calls of a precautionary ballot is the voter's concern; see [hedging.md](hedging.md).

## Amendments that the policy forbids

The workload of `conformance/` ran at 11 claims a second on 13 machines of 4 cores, in three sites 80 ms apart, with an MTU of 60,000. Several clusters
shared those machines and one client machine, so only the first two rows are comparable. Traffic was tunnelled, and the machines' speeds vary.

| build | clusters at once; load | p99 of three seeds |
|---|---|---|
| 4aa2214 | 6; 200 s | 10.8, 11.0, 11.1 s |
| early decisions and the new hedging | 6; 200 s | 8.1, 8.0, 7.7 s |
| a first ballot also ends at its second failed check | 3; 150 s | 5.9, 5.7, 5.7 s |

In the second row's first run, 22 of the 28 claims above 7.5 s were aborts for `insufficient_votes`. Nine abstentions decide one, but a ballot
abstained only after all of its calls had failed, so hedging made it slower.
