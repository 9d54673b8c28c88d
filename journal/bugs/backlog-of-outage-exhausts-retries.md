# After an outage, the waiting ballots used up their retries on 429

**Found by** the developer, a model, while comparing fixes for [a rate limit](retries-sustain-rate-limit.md).

**Symptom.** Four denying endpoints with 8 slots, and 429 beyond them, answered 503 for 8 s. On 13 real nodes, 10 of 95 disputed claims were paid.

**Cause.** Only the rejection of a ballot's first request could establish a concurrency limit. After an outage every request is a retry, so the ballots competed without a limit, and abstained after `max_retries` with time left.

**Fix.** A ballot's first 429 counts whatever errors precede it, and so does its first one after a confirmed outage. It also starts a new count of retries. None of those claims is paid now.

**Cost.** A ballot with other errors and then 429 can make `max_retries` more requests.

**Test.** `TestBallotsOfAnOutageAreAnsweredByARateLimitedEndpoint`.
