# A response cache turned one sample into four votes

**Found by** an independent model tester of the model connector.

**Symptom.** Four replicas with equal settings behind one cache voted for one sampled approval, and a claim that had 7 against 6 was paid.

**Cause.** Only repeated calls had a nonce, so the first requests of those replicas were identical.

**Fix.** Every request has the nonce.

**Cost.** 24 bytes of whitespace in each first request.

**Test.** `TestRepeatedCallsMissAResponseCache`.
