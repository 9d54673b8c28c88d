# A retention horizon dropped the dissent that held a queued claim

**Found by** an independent model tester of the operator's tools.

**Symptom.** Attempt 1 was split, and attempt 2 was held for that dissent. `set-retention` between them needed no `--drop-queued`, and the adjuster then got `410` for the denials. A horizon also passed waiting commits.

**Cause.** The check looked only at the newest record of each queued history.

**Fix.** It looks at the oldest decision since the history last needed no person, and at the waiting commits too.

**Tests.** `TestQueuedCommitExpiresWithTheDissentThatHoldsIt` and `TestHorizonDoesNotPassAWaitingCommit`.
