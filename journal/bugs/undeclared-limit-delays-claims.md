# A burst beyond an undeclared limit is late (open)

**Found by** the simulated overloads, when the [work queue](../work-queue.md) replaced early calls.

**Cause.** A healthy model must cause no refusal, even if its first reply takes 100 s. Until a reply or a `429` arrives, a small endpoint looks the same, so its burst is admitted.

| Endpoint without a declared limit | Live claims | Aborts at first | Aborts after the steps below | Longest wait |
|---|---|---|---|---|
| 25 calls a second, then `429` | 600 | 0 | 0 | about 30 s |
| 16 slots and a queue | 300 | 0 | 0 | 44 s |
| One slot and a queue | 40 | 31 | 0 | 81 s |
| 6 calls a second, shared among all calls | four bursts of 200, beside 4 a second | 259, 263, 849 and 1,095 in four seeds | 5, 1, 4 and 728 | 90 s |
| The same, from idle | 200 | not run | 200 | 21 s |

A full endpoint with a declared limit that becomes eight times slower aborts nothing, and delays claims by up to 52 s.

**What was tried.** The counts are the aborts on the shared server in the same four seeds. Each step adds to those above it.

| Change | Result |
|---|---|
| Only calls beside fewer than four others, plus the known slots, give the base latency. The age of open calls shows a queue before their replies do. A call in a draining queue does not time out. | One slot aborts nothing. The shared server got worse: 975 to 1,167. |
| Such a postponed timeout starts a congestion. | 363 to 617 |
| A server counts as hung after 20 s without a reply, instead of 10 s. | 5, 1, 6 and 523 |
| A congestion needs a backlog that grows faster than the rate of replies, and a postponement needs even the latest answered call to be late. | 5, 1, 4 and 728. This step is for healthy models: see below. |

From a cold start, an unlimited model with a lognormal latency (median 50 s, sigma 0.4) at 100 claims a second had refusals in 21 of 40 seeds, 6% of all claims. Its first replies are its fastest, so
the later ones looked late while the backlog still grew. With the last step, no seed has a refusal in any of eight combinations of latency and load.

## The aborts are fixed

**Four slots.** A burst of 150 claims aborted 67 to 73 in some runs. The first calls of a burst count as unqueued, but requests arrive in any order. One that was served last
raised the base latency to half a minute, which hid the queue. A call now gives the base latency only if few replies preceded its own. None of 60 repetitions aborts a claim.

**A shared server.** A silence of 20 s no longer resumes the expiry; only the open circuit does. A timeout that no later call has passed starts a congestion, as in TCP, and a timely reply beside many calls ends it.
Twelve seeds of the four bursts abort nothing, and neither does the burst from idle once the node has seen one reply.
The cost is that claims at more than f hanging endpoints abort only after the circuit has opened.

| Attempt | Aborts on the shared server |
|---|---|
| A congestion only after 20 s of silence | 305 to 323 in three of six seeds, because one reply hid the silence |
| The rate of replies over a horizon of one latency | 173 in one of six seeds |
| A window from the calls in flight divided by the latency | 47 or 199 of 200 from idle, and a bulk load exceeded its wait |

**A burst before the first reply.** All 200 claims aborted, because a node without a base latency reported no queue. It now starts from a quarter of the expiry.
On four real nodes, all 200 commit after 35 s. If the endpoint hangs instead, the node has no capacity once its calls average the expiry, and the burst aborts after about 3 minutes.

| Attempt | Result |
|---|---|
| A base latency of 0 | No abort. But a node that hung from its start held a steady load too, and beside one small endpoint claims took 78 s. |
| The first health check at the start, instead of 5 s later | It took a declared slot from the first claims, and a burst can still precede its reply. |

## A lasting overload is fixed

At five times the rate of 64 slots, real nodes noticed the queue after 11 s, and 624 of 2,790 admitted claims took up to 52 s. `queueDetector` notices it after about 4 s: calls start at over twice the proven rate,
and the age of the latest answered call keeps growing. No claim then took over 18 s. In 180 virtual runs on 16 to 256 slots, 16% of the ballots took over 28 s before, and at most 1% of any run afterwards.

A first version also refused claims on cold models of 50 s, so it applies only if the first replies take at most 4 s. In 2,880 virtual rises of the load on unlimited models, one node then refused up to 2% of the claims in 6.
Three of those have models too slow for the detector to apply.

Tests: `TestFivefoldOverloadOfAServerThatQueuesKeepsItsBallotsInTime` and `TestRiseOfTheLoadOnAnUnlimitedEndpointCausesNoRefusal`.

## Longer claims looked like a queue

**Found by** a tester. On an unlimited endpoint, 2 claims a second of 1 to 2 s were followed by 30 a second of 5 to 8 s. Four real nodes refused 42 to 52 of 540.

**Cause.** The last short replies set the least lag, and the first long one supplied all of its growth.

**Fix.** Longer claims raise the lag in one step, and a queue in many. Only a reply to a later call than all answered ones now adds to the growth, by at most `maxLagStep`. Real nodes refused none of 540 in three runs.

| `maxLagStep` | Virtual rises with a refusal or delay, of 1,080 | Ballots over 28 s at five times the rate of 16 slots, of about 77,900 | Longest ballot on 64 slots |
|---|---|---|---|
| Before the fix | 595 | 1 | 24 s |
| 0.67 s | 10 | 12 | 24 s |
| 0.5 s (chosen) | 2 | 69 | 26 s |

The cost is a later detection on small servers: over 1% of the ballots took over 28 s in 2 of 90 runs on 16 slots, and the longest took 33 s.
The two remaining rises are open. A step of 0.25 s had none in a sample of 360, but exceeded that 1% in 16 of 30 runs.

Tests: `TestRiseOfTheLoadWithLongerClaimsCausesNoRefusal`. Expected to fail: `TestGradualRiseOfTheLagWithoutAQueueCausesNoRefusal`.

## The wait of a burst is open

A burst arrives before any reply to it, so a node has the same inputs on a small endpoint and on a large one. It must delay the burst on both, or admit it on both and then [abort it](../claim-deadline.md#a-hard-deadline) or be late on the small one.

Refusing it needs the capacity before the admission. Two designs were worked out and not built:

- A first window that doubles. It must start at about 12 for one slot, and [credits from 6](../admission.md) took 16 s instead of 5.6 s for a burst on a large endpoint.
- Calls for waiting claims, as in the last release. They refuse claims on any model that is slower than the waiting line, and fill a shared server with calls that are then canceled.

A third was built and measured. Without declared limits, and with a base latency of at most 4 s, `computeAvailableCapacity` admitted only
`max(64, budget * replies.GetRate(now)) - queuedCount - callCount` claims. Each cell is one run of the simulated committee.

| Budget | Longest wait on the shared server | Unlimited endpoint: p99 of 2,000 claims from idle | The same beside 11 a second |
|---|---|---|---|
| None | 76 s | 7.2 s | 6.5 s |
| 12 s | 19 s | 13.5 s | 10.5 s |
| 18 s | 22 s | 12.3 s | 9.1 s |

It bounds the wait down to about 3 calls a second, but failed `TestSlowdownOfAnUnlimitedEndpointCausesNoRefusal`. It was not kept: it slows every burst on a healthy
endpoint, and a claim that it refuses is decided no sooner.

The eightfold slowdown has no such solution. A call takes 16 s after it, so any call that waits for a slot needs 32 s. A node could only admit no claim before a slot is free,
which leaves that slot idle for an admission's round trip, or abort the claim.

**Remedy.** With `max_concurrency` or `requests_per_minute`, each endpoint of the first table refuses its excess and aborts nothing.

**Tests.** `TestQueueIsNoticedIfTheFirstCallsOfABurstArriveLast`, `TestOverloadOfAnIdleBatchingEndpointAbortsNoClaim` and `TestOverloadOfABatchingEndpointBeforeItsFirstReplyAbortsNoClaim`. Expected to fail: the checks of the wait in `TestOverloadOfAnUndeclaredLimitDelaysAndAbortsNoClaim` and `TestOverloadByAnEightfoldSlowdownReachesNoAdjuster`.
