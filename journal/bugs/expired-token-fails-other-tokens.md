# One token's expiry failed and reordered the submissions of other tokens

**Found by** an independent model tester of the gateway's fixes. No release had it.

**Symptom.** A token expired during a partition of 6 s. Amendments of a valid token got `503` after 7 s of their 60 s, and the next amendments of their histories committed. The resent ones committed last, so 9 of 10 histories owed the wrong amount.

**Cause.** A signed batch is [not resent](token-outlives-request.md) once one of its tokens has ended. The client ended every submission of that batch, whatever its token.

**Fix.** Only the denied submission ends. The others of the delivery keep their positions and are signed again. If a node still has the first copy, the ledger admits only one of the two.

**Cost.** One more signature. A submission whose first copy is in the waiting line learns of its admission up to 2 s later, and joins the line again if that copy is returned.

**Test.** `TestDeniedSubmissionDoesNotEndTheOthersOfItsBatch` in `client`.
