# A transient HTTP 402 was not retried

**Found by** a model's comparison of the connector with OpenRouter's API reference, and reproduced with a mock.

**Symptom.** A node abstained although the endpoint would have served the same request 2 s later.

**Cause.** OpenRouter answers 402 with `Retry-After` while the requests in flight reserve the account's spending budget. The connector treated every 402 as permanent.

**Fix.** A 402 with that header is handled like a 429: it is retried, and can lower the limit on calls in flight.

**Cost.** None. A 402 without the header is not retried.

**Test.** `TestPaymentRequiredIsRetriedOnlyWithRetryAfter`.
