# A failed padded prompt discarded a denial

**Found by** an independent tester of the clients, a model. It was a regression of the [recheck of the context](truncated-prompt-votes.md#version-6).

**Symptom.** A node had a whole denial, and tested the context because of its token count. That request got `429`, the model was asked again, and its approval paid a disputed claim.

**Cause.** The error of the padded prompt became the result of the claim's call, and a rejected request loses no sample.

**Fix.** The reply waits, and only the padded prompt is repeated, on the schedule of the measurement. No error of it can reach the call. A reply that a change of the settings discards is a lost sample.

The same tester found that a firewall which blocks only padded prompts made such claims abort, and that they bypassed the declared quota. After three failures, each followed by an answered brief prompt, the reply votes under the known context. An outage gives no such evidence. Every recheck now charges the quota.

**Cost.** Such a reply holds its slot while the padded prompts fail. Behind that firewall, a smaller context goes unnoticed, and the log says so.

**Test.** `TestFailedPaddedPromptDiscardsNoReply`, `TestOnlyAnEndpointThatBlocksPaddedPromptsVotesWithoutOne`, `TestRechecksCountTowardTheDeclaredQuota`.
