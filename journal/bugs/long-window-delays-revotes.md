# A long answer window prevented the revotes of later claims

**Found by** an independent model tester of the ledger.

**Symptom.** After `answer_window_ms` was lowered from 120 s, a claim with eight supporters got no revote and lost its semantic commit.

**Cause.** Timers pass in admission order, so the last claim with the long window delayed all later ones beyond their expiry.

**Fix.** A node limits each window to its expiry. Under the rules versions that have one, a revote therefore starts by half of the expiry.
A restarted node had a related fault: it timed the open attempts by the current policy's window, and now uses the longest that they pin.

**Cost.** None.

**Tests.** `TestRevoteStartsByHalfOfTheExpiry` and `TestOpenAttemptKeepsItsAnswerWindow`.
