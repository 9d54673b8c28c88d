# `model eval` panicked when the candidate failed for a second

**Found by** an independent model tester of the clients.

**Symptom.** A nil pointer panic, which lost the calls made so far.

**Cause.** After a failure the voter checks the endpoint with the current policy, which the evaluation never set. The test's model ignored the policy.

**Fix.** The evaluation sets the policy of each claim that it asks.

**Test.** `TestEvaluationOutlastsAnOutageOfTheCandidate`.
