# Hedging on hard claims

**Problem.** The schedule in [hedging](hedging.md) was tuned on independent latencies. On the recorded answers of 13 real models, the
committee is always cautious and waits for 12 ballots, and the long claims are long for everyone. That schedule spent 22 calls a claim for a p99 of about 7.7 s.
[final-waits](final-waits.md) has the runs on real processes.

## Simulated hard claims

A call errs if a normal score exceeds a threshold. The score has a part for the claim (75.5% of its variance), one for the claim and the family
(19%), and one for the call. A first fit had only that score, and chose among several wrong answers. It left a lone dissenter on 3.7% of
claims, where the trace has 10.6%. One common wrong answer plus 0.8% of independent slips fits the four shares in the docs within 15%.
It has all 13 wrong on 0.4% of claims against 0.7%. Its p99 is about 0.45 s lower than the trace's, so it flatters the product slightly.

## The search

A throwaway Monte Carlo model of the tally, with 0.2 s for the service, ran an evolution strategy on 16,000 to 30,000 claims. The rows are from 60,000 or more others.
The objective was the mean of ten quantiles from 98.4% to 99.8%, because the p99 alone rewards giving up on the slowest claims. Every row has 21.8 calls on the trace.

| number of hedges as a function of | trace | four dead | independent models |
|---|---|---|---|
| 15 terms, tuned on the healthy trace alone, with the second ballots that half of the window triggers | 6.55 s | 7.09 s | 5.39 s, 14.9 calls |
| the same without those ballots | 6.31 s | 7.11 s | |
| 14 terms, tuned on all of these cases, with a budget of 256 calls instead of 64 | 6.32 s | 6.70 s | 4.75 s, 16.7 |
| age, share of peers awaited, spare ballots and budget, all linear | 6.35 s | 6.75 s | 4.67 s, 17.2 |
| that, rounded, with one shape for all budgets (chosen) | 6.38 s | 6.76 s | 4.71 s, 17.0 |

These gained 0.02 s or less and were left out: counting spare ballots by family, counting them toward the verdict once the form is contested, the
integral of the awaited share, and checking twice as often. Separate searches for 22 and 46 calls found nearly the same start and
weights, and differed in rate, maximum and immediate hedges. Those three are now linear in one number, `calls_per_ballot`, which replaces the table of schedules.

## What each mechanism gains alone

These rows run the production client, ledger and voters for 30 virtual minutes (20,000 claims), with one mechanism removed and the others not tuned again.
A term was replaced by a constant. The four dead are the last four replicas. Differences under 0.06 s are noise.

| removed | healthy | four dead |
|---|---|---|
| nothing | 6.49 s | 6.97 s |
| all hedges | 8.22 s, 13.5 calls | 8.61 s, 9.9 calls |
| the delay as the budget empties, leaving a hard limit | 7.67 s | 8.17 s |
| the share of peers awaited | 6.94 s | 7.28 s |
| spare ballots | 6.67 s | 6.98 s |
| a dissenter's hedges as its second ballot | 6.54 s | 7.36 s |
| the dead replicas' share of the budget | 6.48 s | 8.19 s, 15.2 calls |
| deferring the extra calls of a precautionary second ballot | 6.54 s | 6.96 s |

The last row is within the noise here. The Monte Carlo model, whose runs share their draws, also gave it 0.05 s, so it stays. In that model,
[early aborts and verdict commits](early-decisions.md) gain 0.37 s.

## Wait against calls

The same harness and a fresh seed gave the plot in the docs. Each cell is the p99 and the calls.

| `calls_per_ballot` | off | 1.3 | 1.68 | 2.3 | 3.5 | 5 | 8 |
|---|---|---|---|---|---|---|---|
| healthy | 8.23 s, 13.6 | 7.53, 16.9 | 6.52, 21.8 | 5.65, 29.9 | 4.78, 45.4 | 4.23, 64.7 | 4.01, 102.6 |
| four dead | 8.96 s, 9.9 | 7.58, 16.9 | 6.91, 21.8 | 5.89, 29.9 | 5.26, 45.5 | 4.84, 65.0 | 6.14, 101.9 |

The last cell is slower than its neighbor. Each node then makes 125 calls a second, which probably reaches the bound on possibly queued calls below.

## What went wrong

- **Admission capped the hedges.** It counted every running or recently canceled call against a window that follows the rate of ballots.
  `fast` then made 33 calls and had a p99 of 7.3 s on real processes, worse than the default. The old test ran the voters without admission, so
  it now runs them with the ledger and the controller. Applying the window only after three slow replies in a row restored 4.8 s, but a server with 8
  slots that finishes canceled calls then refused up to 91 of 208 claims. A served call shows that all earlier ones have left a first-come queue, so only
  later ones count now: 4.8 s, and no refusal on six seeds. Repeats then showed refusals in 10 of 60 runs. Weighting that count by the
  run of slow replies left none in 200, and changed the p99 on large endpoints by at most 0.03 s.
- **`stop_at_decision` hid a slow model,** because its prompt abstentions looked timely. A node now finishes its calls after a ballot that exceeded the window.
- **Large budgets stopped hedging by mistake.** Hedges that start with the first call win ties, so only later ones counted as evidence of a gain. Beside several
  immediate hedges those rarely win, and 48 losses in a row switched all hedges off. Runs of 4 minutes had 4.8 s with `fast`, and one of 30 minutes 6.2 s. Immediate
  hedges now start 1% of the median late, so they win no tie, and every race counts alike.
- The median estimate drops calls that a hedge cancels early, so immediate hedges make it too low. The budget's feedback absorbs that, and it was left.
