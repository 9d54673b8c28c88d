# The repair of a fork can install the discarded side's admins

**Open.** **Found by** an independent model tester of the restore fixes.

**Symptom.** The kept side had run `set-admins` once, and the discarded side twice. After the repair, the kept side's new admin was refused, and the discarded side's added a client key.

**Cause.** An epoch certificate is not bound to its predecessor. When the sides meet, the kept side appends the other's epoch 2 to its own epoch 1, because the replica keys are equal. `matchesLedgerKeys` compares only the ledger's epoch.

**Mitigation.** The runbook removes the epoch files of both sides, and checks the admins afterwards. The removal was tested only with a copy of the kept data from before the sides met. The cause remains in the code.

**Fixes left to try.** Put the digest of the previous epoch's record and log root into each epoch record. Adopt no epoch from a peer whose log contradicts the node's own.

**Test.** `TestEpochsOfTheDiscardedSideOfAForkAreNotAccepted` in `internal/sim/clustersim`, expected to fail.
