# The OpenRouter example let a plugin turn a quotation into a vote

**Found by** a model's comparison of the connector with OpenRouter's plugin documentation, and reproduced with a mock.

**Symptom.** A model that denied a claim and quoted the claimant's JSON was counted as approving it.

**Cause.** The plugin `response-healing` extracts an object from the surrounding text before the node receives the reply. An account can enable it for all requests, and the documented `model.json` did not disable it.

**Fix.** The example disables the plugin. An existing `model.json` needs the same entry, because the node cannot tell an extracted object from a whole reply.

**Cost.** Malformed replies that the plugin would have repaired are abstentions.

**Test.** `TestOpenRouterExampleDisablesResponseHealing`.
