# A backup call's answer was held past the expiry

**Found by** an independent model tester of the fixes to the model adapter.

**Symptom.** A claim had waited 7 s in the line, and the first requests of four replicas were lost. Their backup calls denied it, but it was paid.

**Cause.** The wait had shortened the expiry, and each node held the backup's answer until a second before the full one. A second tester showed the same
after a pause of 3 s, which stops only the paused node's timer. No release held answers that long.

**Fix.** The voter receives the reduction from which the node's own expiry timer starts. A node that has been paused or cut off holds no answer of
a call that started before that, or within one expiry after it.

**Cost.** On such a node, a backup call can overtake a first call that takes longer than the answer window.

**Test.** `TestBackupAnswerPrecedesAShortenedExpiry` and `TestBackupAnswerIsNotHeldAfterAPause`.
