# A backup call's answer was held past a shortened expiry

**Found by** an independent model tester of the fixes to the model adapter.

**Symptom.** A claim had waited 7 s in the line, and the first requests of four replicas were lost. Their backup calls denied it, but it was paid.

**Cause.** The wait had shortened the expiry, and each node held the backup's answer until a second before the full one. No release had either
mechanism.

**Fix.** The voter receives the reduction from which the node's own expiry timer starts.

**Cost.** None.

**Test.** `TestBackupAnswerPrecedesAShortenedExpiry`.
