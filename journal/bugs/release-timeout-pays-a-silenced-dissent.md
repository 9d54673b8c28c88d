# The release timeout paid a claim that had silenced its dissenters

**Found by** the developer of [lost samples](../lost-samples.md), a model.

**Symptom.** On 7 real nodes, two families hung or returned `403` for four claims, and answered all others. The release timeout paid all four.

**Cause.** Only a failure that named the claim became an abstention. Any other left the ballot missing, like that of a dead node.

**Fix.** A ballot abstains once it has failed for a quarter of the release timeout, and at least 15 s, while later calls were answered. None of the four is paid.
Deciding in the ledger that the timeout waives no working replica would need a new waiver format, because a verifier could not recompute it.

**Limit.** A restart begins that time again, and a release timeout under a minute can pass first.

**Test.** `TestClaimThatAloneKeepsFailingAbstainsBeforeTheReleaseTimeout`, `TestReleaseDoesNotPostponeTheAbstentionOnAClaimThatKeepsFailing`.
