# An abort ignored its late denials, and a retry was paid

**Found by** an independent tester of payments (payments-1).

**Symptom.** Three denials arrived 2.5 s after an abort at the answer window. `quorate retry` paid the claim, which replicas of all four families had denied.

**Cause.** Only open commits logged late ballots, so the retry's ballots took their place.

**Fix** (rules version 6). An abort logs its late ballots too, and a retry is judged by them.

**Cost.** [The design](../first-answers.md) lists it.

**Test.** `TestDenialsBetweenAnAbortAndItsExpiryHoldTheRetry`.
