# The repair of a fork can void the whole log

**Open.** **Found by** an independent model tester of the restore fixes.

**Symptom.** The discarded side had replaced the node that held the kept side. After the runbook's steps, `accept-loss` kept 0 records, and an approved claim was decided again and denied.

**Cause.** The discarded epoch retires the holder's key. The emptied nodes cannot fetch from it, and `checkNoLongerLog` gets no answer from it. The runbook removed epoch files only if both sides had changed keys.

**Mitigation.** The runbook removes them whenever the discarded side has changed keys, brings back the replaced nodes, and checks `quorate_log_size` before the acceptance. The cause remains in the code.

**Fixes left to try.** Make `accept-loss` require the expected record count, or a flag for an empty log. Ask the keys of earlier epochs for their log size too.

**Test.** `TestEmptyLogIsNotAcceptedWhileARetiredReplicaHoldsRecords` in `internal/sim/clustersim`, expected to fail.
