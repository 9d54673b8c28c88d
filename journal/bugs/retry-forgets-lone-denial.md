# A retry forgot the lone denial of an abort

**Found by** a tester who followed the leads of a code review (leads-4).

**Symptom.** An abort had one answer, a denial. On the retry a replica of another family denied, and the claim was paid.

**Cause.** An abort with fewer than two answers recorded none.

**Fix** (rules version 6). Every abort records its ballots. The lone answer of an older abort counts as unknown, and before version 5 it holds every retry.

**Cost.** None beyond [the design's](../first-answers.md).

**Test.** `TestRetryIsJudgedByTheBallotsOfAllAttempts`, row "lone denial", and `TestActivationForgetsNoDissentOfRulesVersion5`.
