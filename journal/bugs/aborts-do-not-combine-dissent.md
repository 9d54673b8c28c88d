# The denials in two aborts of one claim were never combined

**Found by** an independent tester of payments (payments-2).

**Symptom.** Two attempts expired with one denial each, from different families. The third was paid.

**Cause.** Each abort was merged with the commit alone.

**Fix** (rules version 6). One tally holds the ballots of all attempts.

**Cost.** None beyond [the design's](../first-answers.md).

**Test.** `TestRetryIsJudgedByTheBallotsOfAllAttempts`, row "denials in two aborts".
