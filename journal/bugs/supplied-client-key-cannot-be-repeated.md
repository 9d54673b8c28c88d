# add-client-key with a public key could not be repeated

**Found by** an independent model tester of the operator's tools.

**Symptom.** One of two committees had lost the command. Without its first output directory, the repetition failed with `a client key is already named`.

**Cause.** With a new directory, the command assumed a new key, although `--public-key` named the same one.

**Fix.** It refuses the name only if that belongs to another key.

**Cost.** None.

**Test.** `TestSuppliedKeyIsAddedToTheCommitteeThatLacksIt` in `internal/cli/admin`.
