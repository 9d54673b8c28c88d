# Context probes delayed a timely denial until the claim was paid

**Found by** an independent model tester of the model connector.

**Symptom.** Four models denied a claim in 6 s, but their nodes voted after the answer window. A Hindi narrative, a prompt near the context size, or a refused filler probe was enough.

**Cause.** Split probes started after the reply or after each other, and each was a whole generation. No evidence covered a text of over 6 bytes a token.

**Fix.** Evidence records the verified bytes per token for each share of non-ASCII text. Split probes start beside the call, ask for 16 tokens, and use thirds where halves would need a second round. Idle probes supply the first prediction of the token count.

**Cost.** A prompt in the top sixth of the known context takes five probes. An unexpected token count, or a full concurrency limit, still puts brief probes after the reply, because a vote without them could come from a truncated prompt.

**Test.** `TestContextProbesDoNotDelayAnAnswer`, `TestIdleProbeLetsTheFirstFillerProbeStartBesideItsCall`.
