# A learner whose model had never answered was promoted

**Found by** the tester of membership changes, a model (membership-11).

**Symptom.** `change-membership` succeeded while the endpoint hung, or in the first seconds of its errors.

**Cause.** A model counted as available until its circuit opened.

**Fix.** A learner checks its model at its start, and reports it as available only after an answer.

**Cost.** A promotion waits for one call.

**Test.** `TestLearnerReportsItsModelOnlyAfterAnAnswer`.
