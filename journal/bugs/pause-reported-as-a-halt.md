# A paused node reported a loss

**Found by** an independent model tester, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** Nodes that were paused for 8 s just after a full restart logged that they had halted and lacked certified records. No disk had been touched.

**Cause.** The 5 s for which a node waits for missing records included its own pause.

**Fix.** An interval between two steps of the executor counts for at most 1 s. Nine such restarts logged 7 halts before the fix, and nine logged none after it.

**Cost.** A node whose steps each take over 1 s reports a real loss after five steps.

**Test.** `TestOwnPauseIsNoStallOfTheLog` in `internal/core/replica/forkdetection`.
