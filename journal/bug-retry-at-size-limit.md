# A claim within 12 bytes of the size limit cannot be retried

An independent model tester of the console found it.

- **Symptom:** Attempt 2 of an aborted claim of 65,536 bytes gets 413.
- **Cause:** The member `attempt`, which a first attempt may omit, counts towards the limit.
- **Fix:** Open, and not attempted. The nodes and the verifiers apply the same limit, so it can change only with a rules version. The console no longer offers such a retry. A person can resolve the claim, or a shorter amendment can be submitted.
- **Cost:** None.
- **Test:** `TestClaimOfMaximumSizeCanBeRetried`, marked as expected to fail.
