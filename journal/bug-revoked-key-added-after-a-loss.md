# A revoked client key can be added again after an accepted loss

**Open.** **Found by** an independent model tester of the restore fixes.

**Symptom.** A key was revoked under rules version 3. After an upgrade and an accepted loss that kept the revocation, `add-client-key` with the key's directory authorized it again.

**Cause.** Rules before version 4 forget a revoked key. [`checkKeyNotRevoked`](bug-lost-client-key-cannot-be-added.md) therefore compares log generations, which do not show whether the addition was lost.

**Mitigation.** The runbook warns against repeating the command with such a directory. The cause remains in the code.

**Fixes left to try.** Record the log index of the addition in the directory, and compare it with the accepted size. Or search the kept admin records for the revocation.

**Test.** `TestRevokedClientKeyOfAnEarlierGenerationIsNotAddedAgain` in `internal/cli/admin`, expected to fail.
