# Denials slower than the expiry were drawn again

**Found by** a tester who followed the leads of a code review (leads-3).

**Symptom.** Five replicas took 23 s to deny. The attempt expired, no denial was signed, and the retry was paid.

**Cause.** An abort ended its ballots, so the nodes canceled the calls.

**Fix** (rules version 6). The missing ballots of an abort stay owed, and a retry waits for them.

**Cost.** Up to twice the model calls for a retried claim. [The design](../first-answers.md) has the rest.

**Test.** `TestAbortOwesItsBallotsWhileARetryCanNeedThem`, and the rows "slow denials" and "ballots that are still owed" of `TestRetryIsJudgedByTheBallotsOfAllAttempts`.
