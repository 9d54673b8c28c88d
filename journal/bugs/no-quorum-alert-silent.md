# `QuorateNoQuorum` stayed silent while the nodes could not reach each other

**Found by** an independent model tester of the commands.

**Symptom.** `quorate_committee_up` was 1 while every submission got `503`.

**Cause.** The gauge required only that a quorum report its status.

**Fix.** It also requires that the nodes complete rounds.

**Cost.** None is known.

**Test.** `TestMetricsShowAPartitionAndNoFailureOfACanceledRequest` in `internal/gateway`, and `TestEachAlertFiresOnlyOnItsCondition` in `deploy`.
