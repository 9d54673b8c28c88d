# A burst beyond an undeclared limit is late or aborts (open)

**Found by** the simulated overloads, when the [work queue](../work-queue.md) replaced early calls.

**Cause.** A healthy model must cause no refusal, even if its first reply takes 100 s. Until a reply or a `429` arrives, a small endpoint looks the same, so its burst is admitted.

| Endpoint without a declared limit | Live claims | Aborts at first | Aborts now | Longest wait now |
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

**Still open.** A server that finishes nothing looks like one that hangs. Stopping the expiry for it would hold every claim of an outage for minutes.
A limit on the first burst would refuse claims on healthy slow models, and was not tried.

**Remedy.** With `max_concurrency` or `requests_per_minute`, each endpoint of the first table refuses its excess and aborts nothing.

**Tests.** Expected to fail: `TestOverloadOfAnIdleBatchingEndpointAbortsNoClaim`, and the checks of the wait in `TestOverloadOfAnUndeclaredLimitDelaysAndAbortsNoClaim` and `TestOverloadByAnEightfoldSlowdownReachesNoAdjuster`.

**Also open: four slots.** A burst of 150 claims on endpoints with four undeclared slots aborted 67 to 73 of them in three runs, one of those among 60 repetitions. The cause is unknown.
The result depends on the scheduling of goroutines, so that case can be neither a passing test nor an expected failure, and `TestOverloadOfASmallEndpointReachesNoAdjuster` omits it.
