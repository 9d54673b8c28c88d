# A test took a finalization's slot for a recorded loss

**Found by** CI, which it failed once.

**Symptom.** `TestNoLossIsRecordedWhileTheOtherBucketFails` found two slots instead of one. The second was that of record 5, after the five claims.

**Cause.** The test was wrong. If a claim's fourth ballot follows its commit, the log gains a finalization. Such a record has no evidence, so the archiver gives it a `NotApplicable` slot without any source.

**Fix.** The test omits those slots, and still requires exactly one other.
