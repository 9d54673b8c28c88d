# An unusable reply was a ballot and a sign of health

**Found by** an independent tester of model endpoints, a model (endpoints-3 to -7). The last two are regressions of [an earlier fix](ready-without-usable-replies.md), whose test the work queue had removed.

**Symptom.** A gateway sent half a reply, or its error text, with the status 200. The node abstained at once and stayed ready, and 60 of 60 disputed claims were paid.

**Cause.** `FinishCall` took every result but an `EndpointError` for a ballot and for health, also for a health check.

**Fix.** Only a reply with a verdict shows health, and a brief check must contain OK. Every other result is repeated. See [lost samples](../lost-samples.md).

**Cost.** A malformed reply takes a second call, and on an idle node a health check and a third. A model whose replies to the fixed claim are all unusable is unavailable.

**Test.** `TestEndpointIsUnavailableWhileAllRepliesAreUnusable`, `TestUnusableRepliesToEveryRequestOnlyDelayADenial`, `TestIdleNodeNoticesErrorTextInPlaceOfReplies`, `TestClaimsThatFailCannotCauseAnOutage`; the mutant `unusable-reply-shows-health`.
