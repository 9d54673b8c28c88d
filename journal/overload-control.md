# A rate is a capacity only while its stage queues

## Problem

The [first controller](admission.md) had four faults, of which the [check of the promises](promise-check-3.md) found two.
Each was first reproduced in `client/overload_recovery_test.go`, except the fourth, which 72 runs did not show.

| fault | cause |
|---|---|
| A backlog cleared too slowly after a fault. | Slow votes starve the model, so its rate fell with the demand. An overload switched off early calls and lasted while any claim waited. Both windows then regrew by only about a quarter each second. |
| A brownout during a burst expired admitted claims. | The window held 8 s of calls, which became 24 s. An early call also timed out 20 s after its start, and was repeated at the end of the queue. |
| Under processor overload, the p99 was twice that of version 2. | The first seconds filled the line, which was served for 8 s. The client's window held up to 16 s of ordering, and its queue another 2 s. |
| Two tests failed once in 100 runs. | One needed 99% of the possible goodput, because it counted 2 s before the load. In the other, slow replies to the first claims of a burst probably expired behind the later votes. |

## Design

An overload no longer switches anything off by itself. Each stage, replies and votes, is *at capacity* only if it has also queued in the last 3 s.
Such a stage gets a short line and no early calls beyond its window. Any other stage is probed with waiting claims, which can still be returned.
That replaces the pacing by a quarter of the window, and the slowly decaying latency that protected the rate from large commits. A sample now
spans at least the time in which its ballots began.

- A line that is longer than a burst and than 5 s of votes is returned after 2 s, while votes queue.
- The assumed window of votes shrinks as votes get late. A burst's longer queue grows gradually, and leaves time for three trips through ordering.
  An overload withdraws it at half the rate of votes, so that other keys keep their turns.
- A rate-limited endpoint gets the calls of a sixth of the expiry, and an early call's timeout counts from the admission.
- The client's window exceeds one burst only by what was ordered in 2 s. Once its queue refuses claims, it does so after 0.25 s.
- The room of a replica that is excluded or has no model does not count. One failing provider beside a limited one had sent 356 of 454 claims to adjusters.

## What was tried

The first two rows ran on 6 shared cores at 2,200 claims a second, where version 2 had 450 to 470 a second and a p99 of 9.9 to 12.2 s, and the first controller 322 and 21.7 s.
The others are one or two runs each of `capacity.yaml` at 3,000 a second for 30 s, with 13 nodes on 8 vCPUs, where version 2 had 782 and 10.6 s. Four runs on a contended host are omitted.

| variant | decisions a second | p99 (s) |
|---|---|---|
| The line grows with the square of the target over the latency. | 325 | 12.9 |
| The same, up to three windows. Each dip of the latency caused thousands of early calls that were then returned. | 300, 290 | 16.1, 15.3 |
| A stage queues from 1.5 s. The window covers 3 s of votes. | 670 | 17.6 |
| That, with a quarter of the window for each report | 645 | 12.5 |
| That, but with the rate measured over 4 s instead | 741 | 12.5 |
| Queuing from 1 s, with a quarter for each report | 536, 579 | 12.7, 13.9 |
| Queuing from 1 s, with a window of 2 s | 448, 757 | 15.9, 13.0 |
| Queuing from 1 s, with the rate over 4 s | 634, 751 | 11.8, 11.9 |
| **The same, with a window of 2.5 s, and a queue that counts for 5 s** | 726, 760 | 10.7, 11.0 |

A busy node alternates between replies and votes, so its highest rate over one second was nearly twice its capacity, and the load oscillated.
Distant sites need 0.7 s for a vote without any queue. The threshold and the window are therefore relative to the lowest mean latency.

In the simulated brownout on 4 replicas, 9 to 40 of 2,400 claims had no semantic commit. The timeout alone left 6 to 14, and all changes 0 to 5.

On 25 calls a second, one run in 100 then still expired claims: the return of a burst freed most slots at once, and the next 429 lowered the learned limit from 50 to 8.
Counting canceled calls as in flight cured that, but left 9 to 48 claims without a commit in the brownout. The limit now falls by at most a quarter and four calls between two replies.
Without those four calls, replicas with a limit of 2 to 4 calls were awaited again in 12 of 90 runs of the overloaded minority.

## Results

| case | before | after |
|---|---|---|
| `dead` at 500 a second, on separate machines, one run: p99 of check 5a | 35.1 s | 23.6 s, and every check passes |
| `providers` at 11 a second, one run: claims that lacked ballots | 141 of 2,851 on separate machines | 5 of 2,803 on one machine |
| 3,000 a second for 30 s from a cold start, 13 nodes on 8 vCPUs, six runs beside version 2 | p99 18.6 to 25.5 s, in earlier runs of 40 s | p99 11.4 to 12.0 s, at 409 to 623 a second. Version 2 had 9.0 to 11.6 s, at 464 to 818. |
| A burst of 2,000 at peak load there, three runs | | p99 5.3 to 5.4 s. Version 2 had 5.2 to 5.4 s. |
| A first burst of 2,000 on recorded answers, 13 machines in 3 sites, three runs | p99 8.6 to 9.7 s, through two gateways | p99 8.1, 8.4 and 8.5 s, through one. None is refused. |

Each row includes the other changes of its day.

## Limits

- The controller has more lines than before, not fewer.
- Under processor overload the p99 still exceeds 10 s, and the goodput is below that of version 2. A cold start spends its first seconds on early calls for claims that are then returned.
- Probing can overshoot. In `dead`, the line reached 7,400 claims, and some were returned after their early calls.
- An endpoint that queues instead of answering 429 still gets 8 s of calls, so a threefold slowdown during a burst can expire claims.
- A Byzantine replica that is not excluded can report room and cast no vote. The quorum with room then includes fewer honest replicas than a decision needs.
- The simulation's goroutines still run in any order, so its tests rely on margins.

## The final build in three sites

These runs of `6764cb3` used 13 machines with 2 vCPUs in sites of 5, 4 and 4, 80 ms apart, with recorded answers. Two gateways had keys of their own.
Every claim was decided. The driver did not read the decisions back.

| measure | run 1 | run 2 | run 3 |
|---|---|---|---|
| A first burst of 2,000: refused | 0 | 0 | 0 |
| Its p99 from each request | 8.56 s | 8.31 s | 7.91 s |
| Its p99 from the start of the burst, which took 0.4 to 0.6 s to send | 9.12 s | 8.68 s | 8.26 s |
| Four dead and one disk of 20 operations a second: p99 | 11.88 s | 11.75 s | 11.28 s |
| Time until `status` names the four, with no fault budget left | 2.6 s | 2.6 s | 2.6 s |
| Longest pause of decisions when a site returns after 45 s | 0.54 s | 0.74 s | 0.67 s |

`status` showed the replica with the slow disk as responsive throughout. Decisions continued, with pauses of up to 3.0 s.
