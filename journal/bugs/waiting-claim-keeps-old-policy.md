# A waiting claim was paid under a replaced policy

**Found by** three independent model testers (of the ledger, of client histories and of the model connector), and by a model's review of the design.

**Symptom.** During a burst, `set-policy` capped payouts at $1,000. Reads then answered `404` for 24 claims, which were admitted later and each owed $4,325.
A waiting amendment also showed the models an `owed_cents` from before its original had committed.

**Cause.** A tally pinned the policy, the rules version and the history context when it joined the waiting line. Its admission, up to 8 s later,
checked nothing again. The same mistake admitted the waiting claims of a revoked client key.

**Fix** (rules version 4). `admitWaitingClaim` pins all three in the commit of the admission. It returns the claim, with the amendments behind it, if its key is
revoked or if the new policy refuses its facts or its attempt. Returning the whole line at every admin command was rejected, because it would not renew the history context.

**Cost.** A model call that a node started early is repeated if the subject has changed. An amendment or a retry that waited reads its history once more.

**Tests.** `TestWaitingClaimPinsThePolicyRulesAndHistoryOfItsAdmission` and `TestWaitingClaimIsRejectedIfItIsNoLongerAdmissible` in `internal/core/ledger`.
