# Ten claims that always got 429 lowered the concurrency limit to 1

**Found by** an independent model tester of the model connector.

**Symptom.** Each was retried up to 30 times, and up to 244 of 550 other claims were refused.

**Cause.** Once a limit was learned, every rate-limited retry lowered it, and none counted against `max_retries`.

**Fix.** Both apply only for 10 s after the endpoint has served a ballot that it had rejected, which shows that the load and not the claim was the cause.

**Cost.** While an endpoint also has a real limit, such claims are still retried until their timeout.

**Test.** `TestClaimsThatAreAlwaysRateLimitedSpareOtherClaims`.
