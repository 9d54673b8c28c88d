# Hedges and dissent

**Problem.** [final-waits](final-waits.md) left three misses on the recorded answers. The healthy p99 was 6.5 s only on average, the payable share with four dead
replicas was 92.8% instead of 93%, and wrong commits were 4% above the release's.

A throwaway Monte Carlo model ran the production decision rule on about 150,000 claims, weighted toward long and disputed problems, with 0.2 s for the service.
Every row spends 21.7 to 21.9 calls, and all rows share their draws. The model reproduced all three misses, which is its first row.

## Second ballots

| variant | healthy p99 | wrong | four dead: p99 | payable |
|---|---|---|---|---|
| before | 6.52 s | 1.41% | 6.78 s | 92.8% |
| a dissenter keeps its first call as well as its hedges (chosen) | 6.51 s | 1.41% | 6.75 s | 93.4% |
| that, and a second ballot that a commit awaits gets all its calls at once (chosen) | 6.44 s | 1.41% | 6.75 s | 93.4% |
| the first change, and a commit with t first ballots awaits no second one | 6.38 s | 1.41% | 6.75 s | 93.4% |

A dissenter's two fastest hedges tend to be the same short reply, so its second ballot repeated the error. The last row is the option that
[early-decisions](early-decisions.md) rejected, because colluders get 0.9% more wrong commits. It stays rejected.

The first version of the third row started those calls for every form with exactly t supporters. A family of four that errs together cannot contest,
so that wasted 0.2 calls a claim on independent models, and a test failed. The condition now includes the contest.

## Hedges hide dissent

Without hedges, 95.1% of claims are payable and 1.22% are wrong. Hedges make that 95.8% and 1.41%, so a quarter of the commits that they add are wrong.
The fastest of several calls favors short replies, and some of the long ones were the dissent that contested a wrong majority. The release's schedule, without its budget, gives 1.40%.

A hedge's answer is needed only by the time of the slowest claims. Until then it can wait for the first call.

| a hedge's answer waits | until | p50 | p99 | payable | wrong | four dead: p50 |
|---|---|---|---|---|---|---|
| never | | 3.67 s | 6.39 s | 95.9% | 1.42% | 3.75 s |
| always | 4 s | 3.83 s | 6.42 s | 95.7% | 1.39% | 4.20 s |
| always | 5.6 s | 3.83 s | 6.49 s | 95.4% | 1.33% | 4.61 s |
| if it supports the leading form | 5.2 s | 3.81 s | 6.50 s | 95.5% | 1.33% | 4.58 s |
| once a replica has dissented, if more than t vote (chosen) | 5.2 s | 3.73 s | 6.42 s | 95.5% | 1.34% | 3.75 s |

These rows have the retuned schedule below. The chosen rule never reads the answer that it defers. It applies only to a cautious committee, because otherwise
t+1 supporters settle a contest anyway. A liar can make every claim disputed, but it can delay the same claims longer by withholding its ballot.

## The schedule is at its limit

An evolution strategy tuned three forms of the schedule, here without precautionary second ballots and without the deferral.

| hedges as a function of | healthy p99 |
|---|---|
| the four terms in use | 6.37 s |
| 11 more, among them the awaited replicas of the own family, and whether the commit needs that family | 6.30 s |
| those, through a hidden layer of 8 units | 6.29 s |

A node knows too little in the first two seconds for any schedule to do much better at 22 calls. The four terms stay, with a later start and a steeper growth. That gained
0.01 to 0.06 s on three seeds of 33,000 claims in virtual time. It cost `fast` 0.06 s on one seed, and the simulated hard claims 0.07 s in the Monte Carlo model.
It also wasted more calls where latency repeats, so a node now stops hedging after 128 lost hedges instead of 64 lost races.
Reading the tally twice as often would gain 0.03 s, and was left out for its CPU time.

## One loop

The first call ran on the ballot's goroutine, so it could not outlive the ballot. Each call now has its own goroutine, and one loop takes their results. That removed the
race's mutex and the locking order between a first ballot and its second.
