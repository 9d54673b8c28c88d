# A `400` about the policy, the account or a broken filter became an abstention

**Found by** an independent tester of model endpoints, a model (endpoints-8 to -10).

**Symptom.** A family refused a schema, long prompts on low credit, or a random half of all requests. Its replicas abstained, and claims that they would have denied were paid.

**Cause.** The evidence against the claim was the success of other calls, which had another policy and length. Two refusals sufficed if they named a filter.

**Fix.** A refusal that names a setting never counts. Any other needs a passed control call with the policy and the length of the ballot, or 12 passed control calls if it names the content. A change of the policy starts a health check at once.

**Cost.** Up to 12 calls before an abstention, which concurrent ballots share.

**Test.** `TestRefusalOfASettingOrOfEveryLongPromptIsNoAbstention`, `TestOutageEndsWithThePolicyThatCausedIt`, `TestFaultThatAlsoHitsControlCallsCostsFewApprovals`.
