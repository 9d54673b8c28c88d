# One fast reply made an endpoint seem to queue for good

**Found by** an independent model tester of the model connector.

**Symptom.** After one reply in 0.1 s, a node never again repeated a lost call.

**Cause.** A queue was inferred from the lowest latency since the start of the process.

**Fix.** A delay that lasts for a whole expiry, with under 5% of the replies late, becomes the base latency.

**Cost.** A short standing queue no longer counts as one.

**Test.** `TestOneFastReplyIsNoEvidenceOfALastingQueue`.
