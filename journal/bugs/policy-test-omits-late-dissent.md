# `policy test` omitted a late dissent that a shorter window and timeout would pay

**Found by** an independent model tester of the clients.

**Symptom.** Two denials arrived 13 s after the admission. A candidate with a window of 2 s and a timeout of 6 s was said to change nothing, and then paid such a claim.

**Cause.** The replay of a shorter timeout counted from the recorded decision. That of a shorter window ended at the last ballot of the decision, and ignored the late ones.

**Fix.** The latter ends at the finalization if that has counted late ballots. Their own times are not recorded, so it takes the latest possible one, and may list a claim too many.

**Test.** `TestReplayPolicyListsALateDissentThatAShorterWindowAndTimeoutWouldPay`.
