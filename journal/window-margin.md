# The margin after the answer window

## Problem

The search found a contested claim that committed. Four Byzantine replicas sent large blocks to only some
peers, and the denial of a distant honest replica, given after 8 s, was ordered after the window had ended.
The plan is `internal/sim/clustersim/testdata/starved-dissenter.json`.

The oracle had needed 6,138 plans to find it, because it notices only a late vote that also changes an outcome.
The simulator now computes, for every honest first ballot, the margin that the ballot would have needed
if the window had ended at its latency. That plan needed 1.20 s, and the replica had admitted the claim 1.23 s
after the first. The cause was therefore the lag, against a margin of 0.7 s.

## Options

Five fast honest replicas cannot tell four starved honest ones from four Byzantine ones that pretend to lag.
Any time that an honest replica can obtain is thus part of the worst wait. The first five options were
rejected by that argument or for their cost, and were not built.

| Option | Verdict |
|---|---|
| Close a ballot on its own replica's report, with the quorum's timer as a cap | Byzantine replicas send no report, so the cap is the margin. |
| A margin in measured round trips | The largest can be inflated. The fifth largest ignores four distant honest replicas, which is the failing plan. |
| Call the model when the claim's block arrives | It would remove one ordering from the wait. A Byzantine entry node can still withhold the block, and the subject depends on state that a lagging replica lacks. |
| Let other replicas carry a late vote | It removes the wait for the voter's next proposal, about half of the margin. It needs a second signed form of a vote, and a budget for it. |
| A margin of 2 s | Every claim with four withheld votes would wait for over 10 s. |
| Bound the lag | Chosen. |

## Three sources of lag

| Source | Before | Change | After |
|---|---|---|---|
| Blocks without effect | The plan needed 1.20 s. | An author's budget follows its items with an effect, and one response brings all that is missing. | 0.26 s |
| Real claims that enter through Byzantine replicas | Bursts of 1,600 and 2,000 claims of 60 KiB, half through those replicas, needed 1.3 and 1.7 s. 40 and 51 contested claims committed. | A window waits for the time that fetching the admitted claims takes at 8 MiB/s, beyond 2 MiB. | None committed. The longest waits rose from 10.8 and 11.3 s to 12.5 and 15.5 s. |
| Dispersal | By reading: two holders could delay a high-rate segment by 0.33 s across sites, and by 3 s after an overload. | A reply that is due goes into a base-code segment. | One round trip, and at most 50 ms for the seal. |

The search could not find the second source, because its claims were small and entered through honest replicas.
It now draws both. A burst of that size takes 20 s to simulate, so a unit test covers the rule instead.

A fixed 0.7 s then seemed enough: 50 minutes of search needed at most 0.47 s. That search placed at most four
replicas at a distance. With all nine honest ones 40 ms apart it reached 0.63 s, before the dispersal. Four replicas
lagged by about three rounds, and their blocks were delivered three or four rounds late. The margin now grows by seven
times the median round delay beyond 50 ms, up to 1.1 s. That median can only add to the margin, so the objection to
measured round trips does not apply. The same plans then needed at most 0.33 s of the first 0.7 s.

**A longer search then needed 0.62 s, against a bound of 0.55 s.** One replica is distant, so the
rounds stay fast. It admits a claim 0.46 s late, 1.5 s after a burst of 2.6 MB, when the estimated backlog is zero again.
Plans without such a burst needed at most 0.41 s. The cause is the spacing of fetches, which stays at up to
50 ms for 32 rounds after a large commit, while requests to Byzantine peers use turns.

Tolerating a tenth of the fetch backlog changed nothing, and the plan passed without any spacing. The spacing stays, because
it keeps large blocks from arriving several times. Since 72ec80e, five spacings defer the start of a window and lengthen its
margin. The plan (`spaced-fetches.json`) then needed 0.37 s. A search of 14 minutes on six threads, from the 216 best plans for
the margin, ran 1,084 plans and reached 0.52 s. That is less search than found the fault. The cost is up to 0.5 s for claims
that wait for a whole window after large commits; the figures for bursts and high rates predate it.

## The wait

It is 9.2 s plus two orderings. With delays of 10 ms the search had reached 10.11 s. These are its eight
worst plans with four new seeds each.

| Change | Mean of the longest waits | Longest |
|---|---|---|
| None | 9.81 s | 10.10 s |
| A leader timeout 15 ms shorter | 9.81 s | 9.97 s |
| No delay of acknowledgements after an anchor has failed | 9.81 s | 9.98 s |
| No delay of acknowledgements while a slot awaits its anchor (kept) | 9.76 s | 9.90 s |
| That and the shorter timeout | 9.75 s | 9.85 s |
| Those two, and short rounds before an anchor has failed | 9.69 s | 9.88 s |

The last two also change how a loaded, honest committee paces its rounds, and were not kept. In three alternating runs on
8 saturated cores, the kept change cost 1 to 3% of CPU time for each claim, at the same throughput. Its effect
on `disrupt-late.yaml` was below the noise there.

One wrong guess: a wait of 10.19 s seemed to come from executing forged batches, but a third of the allowance
for them changed nothing. The simulator charged 1 µs for each item of each received copy of a block, where a profile
showed about 12 ns, and the search drove that to 14 s. It now charges 25 ns, and 4 µs for each executed item.
