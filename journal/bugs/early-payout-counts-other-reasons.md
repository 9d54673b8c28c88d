# Approvals for other reasons made an early payout look final

**Found by** an independent model tester of rules version 4, before its release.

**Symptom.** Five replicas approved $100,000, six $101,000, and two $100,000 with another reason code. If one of the six came last, the claim was paid
without the support that its tier demands.

**Cause.** The [check for a final median](early-payout-depends-on-order.md) counted all approvals of the same amount, although only supporters
enter the median.

**Fix.** It counts an equal amount only with the commit's reason codes.

**Cost.** Such a claim waits for its last ballots.

**Test.** `TestApprovalsForOtherReasonsDoNotFixThePayout`.
