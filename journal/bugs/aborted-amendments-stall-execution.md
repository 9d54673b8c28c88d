# Aborted amendments stopped the whole committee

**Found by** an independent tester of limits (limits-1).

**Symptom.** 2,000 aborted amendments behind a waiting commit stopped all decisions for 49 s.

**Cause.** Each decision searched its history back to the previous commit, and could reuse no earlier result while that commit was open.

**Fix** (rules version 6). Each abort and open commit records the result. [The design](../first-answers.md) says why no row holds it. The first decision after the activation searches once.

**Cost.** Two optional members in those records.

**Test.** `TestDecisionBehindAnOpenCommitReadsABoundedNumberOfRows`.
