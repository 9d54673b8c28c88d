# A burst beyond an undeclared limit is late or aborts (open)

**Found by** the simulated overloads, when the [work queue](work-queue.md) replaced early calls.

**Cause.** A healthy model must cause no refusal, even if its first reply takes 100 s. Until a reply or a `429` arrives, a small endpoint looks the same, so its burst is admitted.

| Endpoint without a declared limit | Live claims | Result |
|---|---|---|
| 25 calls a second, then `429` | 600 | none aborts; the slowest takes 38 s |
| 16 slots and a queue | 300 | none aborts; the slowest takes 51 s |
| One slot and a queue | 40 | 31 abort, because the first 16 calls give the base latency |
| 6 calls a second, shared among all calls | four bursts of 200, beside 4 a second | 258 abort, because no reply arrives before the expiry |

**Remedy.** With `max_concurrency` or `requests_per_minute`, each of these refuses its excess and aborts nothing.

**Test.** Expected to fail: `TestOverloadOfAnUndeclaredLimitDelaysAndAbortsNoClaim`.
