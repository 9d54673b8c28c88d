# `accept-loss` timed out without naming a rejected checkpoint

**Found by** an independent model tester of the restore fixes, as a lead.

**Symptom.** The admin's directory held a checkpoint of an epoch whose certificate had been removed everywhere. The command timed out, and advised starting more nodes.

**Cause.** The nodes rejected each request, and the draft discarded their errors.

**Fix.** The error quotes the rejection, and names the admin's files and the runbook's procedure. It costs nothing.

**Test.** `TestAcceptLossNamesACheckpointThatTheNodesReject` in `internal/cli/admin`.
