# An unfinished state transfer made the runbook a dead end

**Found by** an independent model tester of the operator's tools.

**Symptom.** All other disks were restored while one node imported records. `accept-loss` refused, because that node held more. The runbook had the operator copy its store to every node, and then none could endorse.

**Cause.** The refusal did not tell imported records from executed ones. No snapshot of the ledger exists for the end of a partial import.

**Fix.** The refusal and the runbook name the unfinished transfer. They advise starting a node that has the rest, or else keeping the data and stopping the node. The command still refuses, so that only the admin gives up those records. This costs nothing.

**Test.** `TestRefusalNamesAnUnfinishedStateTransfer` in `client`.
