# A revoked client key was added again after an accepted loss

**Found by** an independent model tester of the restore fixes.

**Symptom.** A key was revoked under rules version 3. After an upgrade and an accepted loss that kept the revocation, `add-client-key` with the key's directory authorized it again.

The same happened without a loss if the key had been added through a proposal.

**Cause.** Rules before version 4 forget a revoked key. [`checkKeyNotRevoked`](lost-client-key-cannot-be-added.md) therefore relied on two marker files in the directory. Their log generations did not show whether the addition was lost, and `apply` never removed the pending mark.

**Fix.** Both files are gone. If the directory exists, its key is absent and the cluster began under earlier rules, the command searches the certified log for the key's addition, up to the activation of version 4. It also refuses a key that the loss acceptance keeps revoked, and an absent key of `cluster.json`, which a model tester found missing from the first version of this fix.

**Cost.** That search reads every such record. If it exceeds `--timeout`, the command fails and advises a new key.

**Later fix.** A model tester of the operator's tools added such a key with `--public-key` and a new directory, which skipped the search. Now only a key that the command has just generated skips it. `TestRevokedClientKeyIsNeverAddedAgain` shows that.

**Test.** `TestKeyRevokedUnderRulesVersion3IsNotAddedAgain` in `internal/cli/admin`.
