# A lost `add-client-key` could not be repeated

**Found by** an independent model tester of the restore fixes.

**Symptom.** After an accepted loss, the runbook's repetition of the command failed, and that gateway never served again.

**Cause.** [An earlier fix](revoked-client-key-added-again.md) took every absent key of a finished directory for a revoked one.

**Fix.** On a cluster that began under rules version 4, only the ledger's list of revoked keys counts. On an older one, the directory records the log generations in which its key was added, and an absent key counts as revoked only within them.

**Cost.** A key that was revoked before rules version 4 can be added again from its directory if a loss has been accepted since its addition.

[A search of the log](revoked-key-added-after-a-loss.md) has since replaced the files in the directory.

**Test.** `TestLostAdditionOfAClientKeyCanBeRepeated` in `internal/cli/admin`, under rules versions 3 and 4.
