# Which lost samples may be replaced

## Problem

The [first design](lost-samples.md) erred both ways. `disputecheck -resample-always` paid 16 and 17 of 660 disputed claims, because any outage within about 30 s excused a loss.
A brief fault sent every claim that it hit to a person. Saving the losses took 9% of a node's CPU at the target load.

## The two requirements conflict

Let a call be cut while the endpoint cuts other calls too, or let its node be killed. In one run its sample was an approval, and in another a denial that would have been cut anyway.
Every node sees the same bytes at the same times in both, so any rule, on a node or in the ledger, treats them alike. It either pays a claim whose first answer was a denial, or sends the undisputed one to a person.

So a loss abstains unless there is evidence that the fault was failing calls whatever their samples. The replacement is then a draw of the same distribution, as if the claim had arrived a moment later.
Two biases remain: a kill or an outage hits slow samples more often, and an intermittent fault can hide a selective one of the same kind.

| Option | Why not |
|---|---|
| No excuse at all | A fault of all endpoints or a lost site sends its 2,000 claims in flight to a person, and a shared gateway that cuts 20% of the replies sends most claims. |
| Mark a replacement in its vote, and let the ledger count it as an abstention beside another family's dissent | It would have held nearly all of the remaining claims below. But a tenth of all claims have a lone dissent, so each kill would send about 200 to a person, and a provider's hang of 25 s about 1,900. It also changes the votes, the records and both verifiers. **[The node now does this by itself](bugs/repeated-call-replaces-denial.md), except for the requests that are sent into a hang.** |
| Request a `seed` | Strict servers refuse the member, and no response proves that it was honored, so it can excuse nothing. Not built. |
| Control calls that always run | To see a fault of 1 s they need several calls a second on each node, for ever. Not built. |
| Excuse consecutive failures whose repetitions succeed | That is sound only for independent samples, and a batch of claims can supply the evidence. Not built. |
| Repeat a timed-out call beside the open one | Only the open call can approve, so the repetition doubles the load of a slow server for nothing. |

## Design

- **The fixed claim's failure excuses its own kind, unless an answered call ran between the two.** A timeout is a kind of its own. Only a fault that returns after answers excuses for 30 s.
- **An outage excuses the other kinds only if it has spared no call in flight.** A later answer withdraws the excuse. It [excuses no timeout](bugs/past-outage-cancels-denials.md) that the fixed claim has not had.
- **A common cut excuses itself.** A sample ends its call after a random latency, which cannot make the ends denser than the starts. Consecutive cuts are excused if their density has a chance under 0.001. This replaces the rule that all open calls must fail.
- **A timed-out call stays open** for eight times its timeout, unless that is excused or the model has `max_concurrency` or `request_timeout_ms`. This replaces the excuse by a slow control call.
- **A control call starts once eight new calls are twice as old as the fast answers,** while the older ones are still being answered.
- **SIGTERM waits for the open calls and their votes.** The node reports that it is behind, so no decision waits for it, and [saves whatever does not finish](bugs/stop-redraws-first-answers.md).
- **`lost-samples.log` is appended to.** A save writes only the changes, and visits only the calls that have become overdue.

## Results

Ballots of one node that abstain, before and after, on a virtual clock with latencies of 0.5 to 8 s. Each is the mean of 10 seeds, or of 2 at the highest rate.

| Fault | 2 claims a second | 11 | 50 | 750 |
|---|---|---|---|---|
| The calls that end within 1 s get `502` | 1.4, 1.4 | 2.8, 2.8 | 8.7, 0 | 0, 0 |
| The same for 3 s | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| The requests of 1 s are lost | 2.5, 2.5 | 12, 12 | 53, 53 | 754, 754 |
| The same for 3 s | 6.1, 6.1 | 33, 4 | 154, 0 | 2,260, 0 |
| One of ten connections drops | 0.2, 0.2 | 1.3, 1.3 | 8.5, 0 | 143, 0 |
| All connections drop | 0.1, 0.4 | 0, 0 | 0, 0 | 0, 0 |

`disputecheck -resample-always`, with 13 nodes on three cores, 3,300 claims and 660 disputes:

| Build | Seed | Disputed and paid | Undisputed and queued |
|---|---|---|---|
| Before | 3 and 5, partly beside each other | 16 and 17 | 7 and 0 |
| First version | 5 | 6: three beside a kill, three beside an intermittent fault of their kind | 0 |
| With the bound on kept calls | 3 and 5, beside each other | 7 and 11 | 0 and 0 |
| Final | 5 | 10: seven beside a kill, three beside a fault of their kind | 0 |

The overloaded nodes of the third row took immediate errors for slow ones, which excused hangs, and an outage excused the first calls after it. Both are fixed. A seed does not fix which calls a kill meets.

A stop under load takes as long as the slowest open call: 5 to 6 s instead of 0.2 to 0.4 s, with denials of 6 s. A save of 5,000 entries with 100 changes takes 0.5 to 0.7 ms on tmpfs, or about 2 ms a second; the profile of the target load had 37 ms a second.

## What failed

- Keeping a timed-out call for 10 minutes left 13 claims unsettled at the end of `disputecheck`.
- A control call after 16 hanging calls started too late for 3 s at 20 claims a second, and 44 claims stayed unpaid.

## What stands in the way

- The remaining payments are those of the proof, or of a call that fails as an outage begins, before a node knows that the outage spares open calls.
- Requests that are lost for less than twice the fastest latency meet no control call. They look like a batch of claims whose denials hang.
- No real cluster has run these faults at 750 claims a second.
