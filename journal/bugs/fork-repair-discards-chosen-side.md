# The repair of a fork discarded the chosen side too

**Found by** an independent model tester of the operator's tools.

**Symptom.** The discarded side had accepted a loss, which a node of the chosen side had received. After the runbook's steps, the emptied nodes became ready with only the common records.
`accept-loss` found no halt, the chosen gateway answered 404 for its own approval, and the runbook advised moving the last copy away.

**Cause.** The chosen node's store keeps the acceptance and passes it on. The emptied nodes copied the log up to the accepted commit, and started that generation again.

**Fix.** If the discarded side has accepted a loss, the runbook gives its nodes a copy of the chosen store. They then halt with the chosen records, which `--keep-void-records` keeps.
The repair also starts with a backup of the chosen side.

## The wrong condition for keeping key changes

**Symptom.** `accept-loss` never succeeded, or a node that the runbook had named stayed `recovering`. No record was lost.

**Cause.** The [exception of step 3](runbook-steps-after-key-changes.md) also applied if the chosen log had key changes of its own, which take precedence.
It relied on a log line that a node below the accepted commit does not write.

**Fix.** It applies only if the chosen side has changed no keys, and it tests the saved `loss_acceptance`.

**Cost.** The operator copies a store to each node of the discarded side.

**Test.** No code changed, so there is none. On four real nodes, the tester's case and 24 random forks with an accepted loss pass with these steps, including the six that had failed.
