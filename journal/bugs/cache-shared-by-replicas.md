# A response cache turned one sample into four votes

**Found by** an independent model tester of the model connector.

**Symptom.** Four replicas with equal settings behind one cache voted for one sampled approval, and a claim that had 7 against 6 was paid.

**Cause.** Only repeated calls had a nonce, so the first requests of those replicas were identical.

**Fix.** Every request has the nonce.

**Cost.** 24 bytes of whitespace in each first request. They pushed some brief prompts over the 1,000 tokens from which a context probe was needed, so that bound is now 1,024, half of the smallest supported context.

**Test.** `TestRepeatedCallsMissAResponseCache`.
