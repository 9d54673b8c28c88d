# An interrupted batch paged with `QuorateRequestsFailing`

**Found by** an independent model tester of the commands.

**Symptom.** 294 of 300 requests counted as `503` on a healthy cluster.

**Cause.** A request whose caller had disconnected was counted with the status that nobody received.

**Fix.** It counts as 499.

**Cost.** Callers that always time out before the gateway does raise no such alert.

**Test.** `TestMetricsShowAPartitionAndNoFailureOfACanceledRequest` in `internal/gateway`, and `TestEachAlertFiresOnlyOnItsCondition` in `deploy`.
