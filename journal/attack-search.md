# Searching for attacks

Eleven scripted behaviors and 60,000 fault runs passed on the uncertified DAG, yet ten directed
tests then broke it: four replicas could stall ordering, and could choose which honest votes counted.
The fault runs could not show that. They had no production parameters, no cost for bytes or
signatures, a liveness limit of a minute, and no check that a decision had counted the honest votes.

## Design

| Question | Options | Choice |
|---|---|---|
| Signatures | Ed25519 throughout; a hash in the tests | The hash. It halved the package's CPU time on the old design, from 164 s to about 80 s, and a certified DAG signs far more. The CPU model counts the calls instead. |
| CPU model | Measured time; counted operations | Counts, because measured time would end reproducibility. The model misses Pebble, which hid finding 5. |
| Bandwidth | One queue for each interface; a fair share for each flow | The fair share. With one queue, a Byzantine peer's backlog would delay honest flows, which TCP does not allow. |
| What the search keeps | The best plans overall; the best for each objective and set of actions | The second, so that one attack does not displace the others. Admission delay and spread, traffic and CPU time are objectives too, because outcomes give no gradient. |

A heap of event values without `container/heap` gained nothing measurable (5.6 to 6.4 s against 5.5 to 5.7 s), and was dropped.

## The search on the old design

Commit 30c9aec holds the search together with the old design. It started from an empty corpus and
ran for 10 minutes on 7 cores, and 480 of its 854 plans exceeded a bound. The actions were chosen with
knowledge of the ten tests, but no plan was given to it. To attribute a result, each of five known
causes was removed alone from a copy of the code, and the plan was run again.

| Known failure | The search's result | With only that cause removed |
|---|---|---|
| Byzantine peers steer the fetches | Ordering pauses for 10.7 s; another plan reaches 16.6 s | 1.2 s and 4.5 s when every peer is asked |
| Instant votes make slow replicas `mute` | 117 of 117 commits become aborts, with ballots alone | 0 differences |
| Equivocators are referenced while no work is pending | A pause of 8.3 s | 0.5 s; asking every peer also removes it |

The best plans that were examined did not depend on `silent` or `lagging`, and the bound on surplus
blocks explained only part of one pause.

## Findings on the certified DAG

| | Found by | Failure | Fix |
|---|---|---|---|
| 0 | 19 of 300 fault runs | Recovery computed its signing limits and never applied them. | They are applied. |
| 1 | reading | Empty blocks with split support put an idle committee's commits 3 s apart. That counted as a stall and restarted every window, so the claim stayed undecided. | A stall is judged by rounds, and an undecided slot keeps the fast pace. |
| 2 | search, in 90 s | After one honest abstention, withheld votes held a certain abort for 20 s. | After the window, a tally that cannot commit is decided. |
| 3 | reading | With four replicas not reporting, one honest call of 15 s delayed other claims to 19.5 s. | A later timely answer ends the hold, and the estimate drops outliers. |
| 4 | search and script | The wait reached 10.4 s, partly by certificates that were withheld and then released together. | A margin of 0.7 s, and a smaller allowance for wasted checks. |
| 5 | `disrupt` on real processes | One fetch of 64 rounds in every round raised the p99 from 7.4 to 12.0 s, on an overloaded machine. | A peer is served 8 MiB a second. |
| 6 | search | Full blocks that descended from a nonexistent parent were all accepted when it was collected, and three honest replicas had to fetch them first. Ordering paused for 2.0 s. | An author may have two full blocks unaccepted. That plan then paused for 0.5 s. |
| 7 | search | After that fix the search reached 2.8 s, because the backlog came in small responses 50 ms apart. | A request is spaced only from outstanding ones. Two plans went from 1.6 and 0.9 s to 0.6 and 0.2 s. |
| 8 | search | Four consecutive late leaders paused ordering for 1.5 s across sites. | A shorter leader timeout; 1.0 s. |
| 9 | search and oracle | A Byzantine supporter made a revote unnecessary, and then equivocated. Its ballot was discarded too late for a revote, and the claim aborted. | After half the window, the revote allows for the loss of f supporters. |
| 10 | a random restore | Replicas below an accepted loss, but on another DAG, never caught up and named the wrong remedy. | They enter the generation by state transfer. |

The oracle was wrong once. It expected a revote on a contested claim, because a dissenter had become
abstaining by the time of the decision. It now expects none once two families have denied.

Two cases are outside the bound of 10 s. A claim that lacks a quorum of answers waits while an honest model
is still working on it, up to its expiry at 20 s. Across sites the bound is 11.5 s.

After about 50 minutes of search on the new design, over several commits, these were the worst results.
The waits exceed their bounds. A wait is the window and its margin, 9.2 s, plus the ordering of the
claim and of the last report, and an attack slows both. A smaller margin would instead risk votes:
across sites, a starved replica can already admit a claim later than the margin allows for.

| | Delays up to 10 ms | Across sites |
|---|---|---|
| Wait | 10.3 s, and 10.7 s before fix 7 | 12.5 s |
| Pause in ordering | 0.6 s | 1.7 s |
| Spread of one admission among honest replicas | 0.6 s | 1.1 s |

Another 35 minutes of search made all three figures across sites worse: a wait of 13.8 s, a pause of 2.2 s,
and a spread of 1.3 s, with one admission taking 2.8 s. In all it ran for 67 minutes and tried 6,138 plans.

It also found a decision that differed from the oracle. A distant honest replica answers after 8 s of the 8.5 s window, while the
Byzantine replicas send large blocks to only some peers. Its denial does not count, and one contested claim commits.
[window-margin.md](window-margin.md) has the cause and the fix.

## The search after the lag was bounded

No run found a violation, or a decision that differs from the oracle. Each pair is for delays of up to
10 ms and across sites. Three of the last row's nine machines started from an empty corpus.

| Code | Minutes | Core-hours | Plans | Wait in s | Pause in s | Needed margin in s |
|---|---|---|---|---|---|---|
| a46aec1 | 15 | 4.0 | 4,669 | 10.10, 12.19 | 0.44, 1.52 | 0.07, 0.47 |
| e1983b8 | 22 | 2.9 | 3,530 | 10.11, 12.36 | 0.45, 1.61 | 0.04, 0.44 |
| a7155d7 | 30 | 8.0 | 9,171 | 10.03, 12.44 | 0.40, 1.66 | 0.07, 0.63 |
| Just before 3ec6130, with its change | 21, during the previous row | 2.8 | 2,828 | 10.15, 12.32 | 0.41, 1.64 | 0.07, 0.54 |
| 529d31d | 20 | 24.0 | 25,406 | 10.21, 13.04 | 0.49, 1.69 | 0.21, 0.62 |

`TestSearch` still fails, because the waits exceed their bounds of 10 and 11.5 s, and one margin exceeds 0.55 s.

## Checks that changed

A replica that had detected a disk loss used to fail the simulation if it signed a round again of
which any peer held its block. Certification makes that harmless, and recovery no longer prevents it.
Three checks replace it: an acknowledgement is durable before it is sent, an intact replica acknowledges
one uncertified block of a slot, and no two blocks of a slot can get a certificate.

The mutants showed three weak tests. Forged blocks differed for each receiver, so none was certified and
no false accusation was executed. No test had honest blocks that always arrived late. A test of false
reports expected an abort, which a premature expiry also produces.

## Bounds and results in version 5

A timed run has 13 replicas with the production parameters, 1 Gbit/s each, and four Byzantine
replicas that share their keys. It fails if it exceeds one of these bounds.

| Quantity | Bound |
|---|---|
| The wait for the decision of a claim on which 9 honest models reply within 8 s | 12 s |
| The wait for any other claim | 30 s |
| The time without a commit at an honest replica, while a claim waits to be ordered | 2 s |
| Aborts that the honest replies within 8 s would have made commits | 0 |
| Disputed claims that become owed, and commits that still await a running honest replica after a minute | 0 |

### The search

A plan holds a workload, the Byzantine ballots, and rules by which Byzantine replicas drop, delay, replay or falsify messages.
The search mutates plans, and keeps in its corpus those that come closest to each of the bounds above.
It also keeps those with the most commits that honest models dispute.
Six minutes on 4 cores ran 341 plans that began from the worst known ones. None paid a disputed claim, and the longest wait for a decision was 11.1 s.
In that plan the liars withhold their ballots and falsely ask for throttled rounds. Without that request the wait is 8.7 s.

### Bursts under attack

The tests that match `-run TestBurstBeside` send 2,000 claims through the waiting line, with room for 150 a second, while four Byzantine replicas withhold their votes.
Every admitted claim must commit within 28 s of its arrival at a modeled gateway, and needs an honest ballot that takes 8 s. `-plan 'DIRECTORY/*wait*.json'` takes the attacks from a corpus.

| Further attack | Longest wait within a site (s) | Across sites |
|---|---|---|
| None | 17.1 | 18.0 |
| Throttled rounds | 20.1 | 20.1 |
| Split leader slots | 17.5 | 20.0 |
| Both | 22.7 | 22.9 |
| Both, from the timeout of the line on | | 19.9 |

### Overload

`go test ./client -run TestOverload -v` runs the production client, ledger, voter and admission controller together on a virtual
clock, with fixed rounds in place of consensus. `-overload-seed` and `-overload-replicas` vary the runs, and `-overload-full` adds the largest.
