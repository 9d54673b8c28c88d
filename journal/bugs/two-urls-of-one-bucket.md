# Two URLs of one bucket counted as two copies

**Found by** the tester of the review's leads (leads-10, leads-11).

**Symptom.** With a second host name or a symbolic link, the nodes evicted to one unversioned bucket. One deleted index then failed 20 of 20 audits.

**Cause.** The nodes counted URLs.

**Fix.** They compare [random IDs](../archive-watermarks.md#bucket-ids).

**Cost.** Nothing is evicted until an archiver of this release has run.

**Tests.** `TestTwoURLsOfOneBucketAllowNoEviction`, `TestBucketsWithACopiedIDAllowEviction` and `TestOnlyDistinctIDsOrVersioningProveASecondCopy`.
