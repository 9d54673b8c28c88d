# A truncated prompt could vote (partly open)

**Found by** a model's review of the design, and reproduced by an independent model tester.

**Symptom.** A server dropped an admission of fraud from the end of a prompt, and the claim was paid. Either a proxy reported its own token count, or the context had shrunk since the last probe.

**Cause.** The check trusted reported counts, and reused them for 10 minutes unless a prompt had over 6 bytes a token.

**Fix.** The markers of a filler probe now count even if the server reports usage. If the model twice loses some of them, and none of a brief filler, only prompts up to the length at which it repeats all may vote. Earlier evidence applies only to a prompt with at most 3% more bytes per token than a verified one, and any truncation voids all evidence.

**Still open.** Behind a counting proxy, a model that never repeats a marker gives the same responses with and without truncation, so only rejecting every long prompt of such a model would be safe. A reduction that keeps a prompt within the verified densities passes for up to 10 minutes. Closing that takes a probe of twice the prompt's length for every call, which exceeds the promised 22 calls a claim. Servers with different contexts behind one address, and a server that drops blocks behind a proxy with a nearly equal limit, are caught only by the density.

**Cost.** A background filler probe for each new extreme of density.

**Test.** `TestTruncationBehindACountingProxyIsDetected`, `TestSlightlyReducedContextIsDetectedAtOnce`. Expected to fail: `TestTruncationBehindACountingProxyIsDetectedWithoutMarkers`, `TestContextThatShrinksByOnePercentIsDetectedAtOnce`.
