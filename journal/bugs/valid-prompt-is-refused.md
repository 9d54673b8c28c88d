# A valid prompt was refused, and stopped the next start

**Found by** an independent model tester of the clients and connectors.

**Symptom.** A template with `{{(index .Facts 0).Name}}` rendered under the policy in force. The node ignored it, and then failed to restart.

**Cause.** Every load also rendered it under the built-in policy, which has no facts.

**Fix.** A reload renders it only under the policy in force. A start does not know that policy yet, and only parses it.

**A regression.** Another independent model tester showed that a node with `{{.Rulez}}` then passed `/readyz` for 7 s, so a rolling restart stopped the whole cluster.
A node now checks the prompt under the current policy four times a second, from its start. `model eval` checks it before each claim.

**Cost.** A node now starts with a template that cannot render. It logs the error and reports its model as unavailable until the file is corrected.

**Test.** `TestPromptThatRendersOnlyUnderThePolicyInForceIsValid`, `TestNodeThatStartsWithAPromptThatCannotRenderIsNeverAvailable` and `TestEvaluationStopsAtAPromptThatCannotRender`.
