# A revoked client key was authorized again

**Found by** an independent model tester of the operator's tools.

**Symptom.** Repeating `add-client-key` with the old output directory made a leaked and revoked key work again. A repeated `revoke-client-key` failed like a misspelled name.

**Cause.** The command took any existing directory for that of an interrupted run, and the ledger forgot revoked keys.

**Fix.** From rules version 4 the ledger keeps the revoked keys, refuses to add them, and lists them in the status, where a repeated revocation finds its name. A key of `cluster.json` that is no longer authorized counts as revoked. The command also marks its directory with `client.key.pending` until it has finished. On a cluster that began under earlier rules, it refuses an unmarked directory whose key is not authorized, unless [a loss was accepted since](lost-client-key-cannot-be-added.md).

**Cost.** A cluster can have 1,024 client keys in its lifetime. A command that an earlier release left unfinished needs a new directory. The state has no trace of a key that was both added and revoked before rules version 4. Its repeated revocation still fails, and it can be added again with `--public-key`, or from a directory that still has the mark, as after a proposal.

[A search of the log](revoked-key-added-after-a-loss.md) has since replaced the files in the directory.

**Test.** `TestRevokedClientKeyIsNeverAddedAgain` in `internal/cli/admin`.
