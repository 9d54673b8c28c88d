# Liars could let an activation stop four honest nodes

**Found by** a model's review of the design.

**Symptom.** With five honest nodes upgraded and four liars that reported support, `activate-rules` would pass. The four other nodes would stop, and every quorum would need the liars.

**Cause.** The committee requires nine reports of support, and cannot check them.

**Fix.** The command refuses while any responsive replica lacks the version. The check is in the command, because the ledger executes an activation under the released version before it.

**Cost.** A liar can deny its support, so `--stop-old-nodes` overrides the check.

**Tests.** `TestActivationIsRefusedWhileItWouldStopARunningNode` and `scripts/check-rules-activation.sh`.
