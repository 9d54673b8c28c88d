# The console offered actions that could only fail

An independent model tester of the console found it in Chromium.

- **Symptom:** A dropped claim with facts offered only Approve and Deny. Retry of a 64 KiB claim, and a long note, answered that the claim was too large. After a policy change, a token without the audit scope was offered only the new reason codes.
- **Cause:** The form ignored retention, the size limits and the pinned policy.
- **Fix:** Such a dropped claim offers to keep the total, and names the API for other answers. The sizes are checked first, and the gateway's refusal of a large resolution names the note. If the pinned policy is not available, the form says so and takes typed codes.
- **Cost:** None. A claim within 12 bytes of the size limit still cannot be retried, because the attempt number counts towards that limit.
- **Test:** `TestDroppedClaimOffersOnlyChoicesThatWork`, `TestSizeLimitsAreNamedBeforeSending` and `TestCodeOfEarlierPolicyIsUsableWithoutAuditScope`.

## A missed tier could only be approved

- **Cause:** An own answer had to keep a committed verdict, and the console hid `keep` at a total of 0. All approvals showed as supporters, because a verdict commit certifies only the verdict.
- **Options:** `keep` pays nothing under the released rules, but records a denial without reason codes. An overturn has them, but needs a new ID and the whole claim. Both show that the rule prevented no denial.
- **Fix:** Rules version 5 accepts the denial, and the console offers `keep` under versions 3 and 4. It marks the answers outside the largest agreement, if that is a majority.
- **Test:** `TestMissedTierCanPayNothingInBrowser` and `TestMinorityAnswersAreMarkedInBrowser`.
