# The measurement of the context trusted one reply, never ended, or delayed the first claims

**Found by** an independent tester of model endpoints, a model (endpoints-1, -2 and -18), and the tester of the known bugs (context-2).

**Symptom.** After one cut or miscopied reply, a node abstained on long claims until a restart. A server that failed above 40,000 tokens got a padded prompt every 16 s for good. With calls of 9 to 17 s, 38 of the first 77 claims expired.

**Cause.** One lost marker was a final bound, and errors were none. A claim of 20 KB waited for two padded prompts in turn.

**Fix.** A cut reply is repeated, one lost marker makes the result provisional, and a result that refuses a prompt is measured again after 10 minutes. After three errors the search continues only for a waiting reply. The first padded prompt has 20,000 words instead of 8,000.

**Cost.** A server that is really too small gets up to six padded prompts every 10 minutes while long claims arrive. A whole measurement falls from 120,000 to 100,000 tokens.

**Test.** `TestFaultyRepliesToPaddedPromptsLeaveNoLowContext`, `TestMeasurementEndsAtAServerThatFailsOnLongPrompts`, `TestFirstPaddedPromptCoversAClaimOf20KB`.
