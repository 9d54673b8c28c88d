# A truncated prompt votes if each byte is a token and the server reports no usage

**Found by** a model tester, as a lead. The developer reproduced it on four real nodes.

**Symptom.** With `context_tokens` 8,192, a narrative of 9,000 bytes of Amharic lost its last word, the reason for a denial, and the claim was paid. Without that setting it aborted.

**Cause.** Without usage, the node compares `context_tokens` with an estimate of one token for two non-ASCII bytes. A tokenizer that lacks the script needs one for each.

**Attempt.** Counting one for each byte makes the test pass. It also turns the denial of a Chinese prompt that fills under half of the context into an abstention, which lets the other replicas pay. It was not kept.
The two servers respond alike, so no estimate suits both. A probe for each such call, with markers in the claim's own text, could tell them apart, and was not built.
A probe for each call has [made timely answers late](truncated-prompt-votes.md). Half of the context as `context_tokens` supplies the missing fact.

**Test.** Expected to fail: `TestTruncationOfByteTokensIsDetectedWithoutUsage`. `TestChinesePromptWithinTheContextVotesWithoutUsage` fails with the attempt.

## Version 5

The [context is measured once](../context-measured-once.md), and the probes and their tests are gone. Without usage, every byte counts as a token (`TestDeclaredContextCausesNoPaddedPrompt`).
