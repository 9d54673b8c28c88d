# The console offered actions that could only fail

An independent model tester of the console found it in Chromium.

- **Symptom:** A dropped claim with facts offered only Approve and Deny. Retry of a 64 KiB claim, and a long note, answered that the claim was too large. After a policy change, a token without the audit scope was offered only the new reason codes.
- **Cause:** The form ignored retention, the size limits and the pinned policy.
- **Fix:** Such a dropped claim offers to keep the total, and names the API for other answers. The sizes are checked first, and the gateway's refusal of a large resolution names the note. If the pinned policy is not available, the form says so and takes typed codes.
- **Cost:** None. A claim within 12 bytes of the size limit still cannot be retried, because the attempt number counts towards that limit.
- **Test:** `TestDroppedClaimOffersOnlyChoicesThatWork`, `TestSizeLimitsAreNamedBeforeSending` and `TestCodeOfEarlierPolicyIsUsableWithoutAuditScope`.
