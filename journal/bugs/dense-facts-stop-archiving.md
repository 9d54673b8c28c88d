# One claim with dense facts stopped the archiving of all later claims

**Found by** two independent model testers, of the core and of the clients, each by reading the bounds of the wire format.

**Symptom.** A valid claim had about 4,050 one-digit values in its facts. It was paid, and 350 of the 600 claims after it never reached the bucket. Exports failed with "no quorum answered".

**Cause.** A batch of audits allows 4,096 JSON values for each. A node left an audit to the slower call only above a number of bytes, so every honest node sent a batch that the client refused.

**Fix.** A node runs the client's own check on each audit, and omits one that fails it. That covers every bound of the message, and works with clients of earlier releases.

**Cost.** One more encoding and scan of each audit, without its rationales.

**Test.** `TestBatchOmitsAnAuditThatAClientWouldRefuse`.
