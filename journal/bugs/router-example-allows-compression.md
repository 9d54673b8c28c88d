# The OpenRouter example used an outdated switch against shortened prompts

**Found by** a model's comparison of the connector with excerpts of the providers' documentation.

**Symptom.** None was observed, because no provider was called. The router can remove the middle of a long prompt.

**Cause.** The example sent empty `transforms`, but the current documentation controls that by the `context-compression` plugin.

**Fix.** The example disables the plugin.

**Cost.** None.

**Test.** `TestDocumentedExamplesSendWhatTheirServersNeed`.
