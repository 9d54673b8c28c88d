# A backup call's denial was held past the expiry

**Found by** three independent model testers of the fixes, before their release.

**Symptom.** The first requests of four replicas were lost. Their backup calls denied the claim, but it was paid. Either it had waited 7 s in the
line, or those nodes were paused for 3 to 4 s.

**Cause.** Each node held the backup's answer until just before its own deadline. The line shortens the quorum's expiry, and a pause stops only the
paused node's timer.

**Fix.** A node holds a backup answer only while it agrees with the leading form, and allows for the shortened expiry. A first fix held no answer
after a pause instead. It missed a pause across the expiry, and let backup approvals overtake slow denials.

**Cost.** A dissenting backup answer overtakes a first call that has outlasted the answer window, which can send a claim to an adjuster. A pause can
still lose an agreeing answer.

A suspicion of an outage also stopped the node's own timer for 4 s. The held answer now follows the expiry of the other replicas.

One rerun had a claim paid because it [got no backup call](lost-request-gets-no-backup.md).

**Test.** `TestBackupAnswerIsHeldOnlyIfItAgreesWithTheLeadingForm` and `TestBackupAnswerPrecedesAShortenedExpiry`.
