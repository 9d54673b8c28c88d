# Equal key changes on both sides of a fork pass the guard

**Open.** **Found by** an independent model tester of the restore fixes.

**Symptom.** Both sides had run the same `set-admins`, and the operator left the epoch files in place. `accept-loss` succeeded, and the kept node halted with `is not part of log generation 1`.

**Cause.** `matchesLedgerKeys` compares the keys of an epoch, and not its record and checkpoint.

**Mitigation.** The runbook removes the epoch files for equal changes too, and no longer relies on the guard. The cause remains in the code.

**Fixes left to try.** Compare each epoch certificate's record, index and root with the ledger's log, allowing for epochs that an accepted loss has carried over.

**Test.** `TestEpochsOfTheDiscardedSideOfAForkAreNotAccepted` in `internal/sim/clustersim`, expected to fail.
