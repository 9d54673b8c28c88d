# Hedging

**Problem.** The p99 at peak was 7.2 s, of which the service added 0.1 s. The aim was 5.2 s for at
most 18 calls and 34 model-seconds a claim, and 3.5 s for 42 model-seconds with one setting.

## The first schedule

A throwaway Monte Carlo model (12,000 claims; a node learns of a vote after 0.3 s) ran 1,200 steps of
random local search for each row. Each cell is the p99 of the models' wait, calls and model-seconds.

| schedule | healthy | four dead |
|---|---|---|
| one call | 7.09 s, 13.0, 30.8 | 8.00 s, 9.0, 21.3 |
| first guess: hedges at 2.5 and 3.5 s | 4.85 s, 18.4, 33.5 | 6.32 s, 13.5, 24.1 |
| best by time alone: 3.0, 3.55 and 3.57 s | 4.91 s, 17.8, 32.8 | 6.03 s, 14.1, 24.4 |
| best by time and missing supporters, 3 steps | 4.68 s, 17.8, 33.4 | 5.54 s, 17.1, 26.2 |
| the same, 5 steps | 4.64 s, 17.7, 33.2 | 5.13 s, 19.9, 27.5 |
| for speed, first guess: 0, 1.5, 2 and 2.5 s | 3.28 s, 35.6, 43.2 | 4.13 s, 25.4, 32.4 |
| for speed, best by time alone | 3.36 s, 33.6, 41.6 | 4.08 s, 24.9, 32.1 |
| for speed, best with missing supporters | 3.28 s, 32.5, 41.6 | 3.83 s, 29.0, 34.0 |
| the same, but first calls outlive the decision | 3.68 s, 29.9, 41.6 | 4.31 s, 26.5, 31.8 |

Reading the tally gains 5% at equal calls, for one read-only query of the ledger. Byzantine replicas
can use it only to change how much of the budget is spent. The first `balanced` was a rounding of the fourth and
fifth rows to four steps, and the first `fast` of the eighth. The last row is why `fast` stops first calls.

## On real processes

Each row is one run of about 1,900 claims (3,225 for `peak`) on 32 cores that other work kept at a
load average of 55 to 160, so the latencies are upper bounds. The p99 of so few claims is itself noisy.

| scenario | p99 | payable | calls | model-seconds |
|---|---|---|---|---|
| `healthy`, two seeds | 5.27 s, 5.20 s | 99.7%, 99.8% | 17.3, 16.7 | 33.1, 32.8 |
| `peak`, with its burst (9.3 s at a load average of 184) | 5.91 s | 99.8% | 17.8 | 33.4 |
| `fast` (4.11 and 4.18 s on a busier machine) | 3.76 s | 99.8% | 30.8 | 40.3 |
| `four-dead` | 6.56 s | 93.8% | 18.3 | 27.6 |
| the same, second ballots alone | 8.25 s | 93.7% | 9.7 | 22.5 |
| the same, `latency_persistence: 0.5` | 8.61 s | 93.7% | 18.7 | 31.8 |
| the same, `latency_persistence: 1` | 9.37 s | 93.1% | 11.2 | 24.9 |
| the same, `fast_error_bias: 3` | 6.63 s | 93.5% | 18.3 | 27.7 |
| `four-dead-drift` | 7.29 s | 81.2% | 19.3 | 29.0 |
| `four-poison` | 9.82 s | 82.1% | 24.0 | 38.8 |
| `four-late` (10.10 s on a busier machine) | 9.66 s | 93.7% | 22.7 | 37.2 |

Hedges alone leave the payable share with four dead at 85.4%, and second ballots alone lengthen the
p99, so each mechanism has its own effect. These rows precede the admission limit and the second
search; docs/performance.md has the current ones.

## The gap between virtual time and real processes

With fixed steps, the healthy p99 was 4.80 s in virtual time and 5.14 to 5.49 s on real processes, so it missed 5.2 s on five
of six seeds. `fast` had 3.16 s and 3.40 to 3.78 s, and missed 3.5 s on two of three.

- The service adds 0.16 s, of which admission is 0.07 s. A prefetch would gain under 2%, so it stays deleted.
- Second ballots make a further 0.2% to 0.4% of the claims payable. These probably join the slowest 1% and
  explain the rest, but a comparison without them ran on a machine too busy to show it.
- A vote delay of 0.11 s, and not 0.3 s, reproduces the real cost. A second search with that delay took
  `fast` from 3.27 s at 40.1 model-seconds to 3.16 s at 41.6.
- For `balanced` it found the steps (1.2, 6), (1.25, 3), (1.53, 0), (1.57, 9) and (1.68, 0). On three seeds
  they gave 5.06, 5.23 and 5.50 s against 5.28, 5.48 and 5.49 s, but 17.9 to 18.1 calls, and were not adopted.

## What the tail consists of

One run of the fixed steps recorded the tally of each of 9,835 claims at its decision (8 cores, 50 claims a second).

| tally | claims | in the slowest 2% | in the slowest 1% |
|---|---|---|---|
| no dissent | 7,893 | 12 | 1 |
| one or two dissenters | 1,420 | 22 | 3 |
| three or more | 419 | 69 | 11 |
| committed after second ballots | 78 | 74 | 66 |
| not payable | 25 | 19 | 17 |

A commit usually needs ten supporters and not nine, because the last outstanding ballot could still complete a contest. A
family's shared error therefore leaves no spare ballot. The fixed steps counted toward nine, and gave such a claim at most four
hedges. A claim that is still undecided at half of the window also gets a revote, so that row is partly an effect of being slow.

## A schedule that follows the spare ballots

The Monte Carlo model now included contests and second ballots. An evolution strategy tuned a number of hedges that grows
linearly with the age, from a start and at a rate that depend on the tally. It searched on 50,000 claims, and the rows are
from 200,000 others. Differences of 0.05 s are within the noise of the search.

| schedule | healthy | its p99.9 | four dead |
|---|---|---|---|
| the fixed steps | 4.85 s, 17.1, 33.0 | 6.24 s | 6.06 s, 18.4, 27.4 |
| start and rate by spare ballots; a check every 0.1 medians; random rounding | 4.47 s, 17.6, 33.2 | 5.71 s | 5.70 s, 33.2, 35.3 |
| a check every 0.2 medians | 4.50 s, 17.4, 33.3 | 5.75 s | 5.70 s, 33.3, 35.4 |
| that, with plain rounding | 4.48 s, 17.7, 33.2 | 5.64 s | 5.61 s, 35.6, 36.5 |
| that, with random rounding and six calls for a second ballot instead of three | 4.48 s, 17.5, 33.2 | 5.12 s | 4.87 s, 39.3, 38.7 |
| start by spare ballots, rate by dissenters, plain rounding, three calls | 4.50 s, 17.1, 33.2 | 5.67 s | 5.92 s, 19.3, 28.1 |

The last row was chosen, with six calls for a second ballot. With the rate by spare ballots, every claim gets the full rate while
four replicas are dead. A maximum of 5 or 12 hedges made no difference. The same search gave `fast` 3.03 s for 41.3 model-seconds.

- The tally lags by the vote delay, so a busy cluster made 23.7 calls a claim. The schedule now discounts the missing
  ballots by that delay, and a saturated node makes no hedges. The same burst on 8 cores then took 18.6.
- Counting toward the 12 supporters of a cautious committee raised a burst from about 17.4 to 19.4 calls a claim, although
  only 301 of its claims were decided under caution. The schedule ignores the margin.

At `76df4b5`, six seeds on real processes had a p99 of 4.63 to 4.84 s when healthy, and 4.92 to 5.11 s with a first burst. One of six
runs of `fast` with 1,650 claims missed 3.5 s, at 3.56 s; three with 6,500 claims had 3.22 to 3.26 s. With four dead and a drifted
family, the p99 was 8.1 to 8.9 s, against 7.5 to 7.9 s with the fixed steps. Those runs use nearly the whole budget of extra calls, which is the probable cause.

## What went wrong

- **Replies arrive sorted by latency in a burst.** Any statistic over the most recent replies then
  sees only fast ones first. The median estimator avoids that by examining calls in start order. The
  rule that stops hedging after 64 lost races did not, and switched hedging off in the middle of a
  burst: 4.95 s against 4.72 s once the rule waits for one median latency.
- The first version dropped the hedges of every ballot that started before 32 latency samples
  existed. It now needs 8, and such a ballot keeps its steps. I expected that to explain the p99 of
  `fast`; it moved it only from 4.18 to 4.11 s, and the rest was the machine's load.
- Once the first hedge of `fast` started together with the call, it won half of all ties, so a node never saw that hedging
  gained nothing: 34 calls a claim at a persistence of 1. Counting its wins as losses stopped hedging at a persistence
  of 0.5 too (5.7 s against 4.5 s). They now count as neither.
- Delays are multiples of the median, and not quantiles: a quantile would hedge a fixed share of
  the calls even at constant latency, and hedges censor the upper quantiles.
