# A replacement with a corrected address succeeded without effect

**Found by** an independent model tester of the operator's tools.

**Symptom.** `replace-replica` with the same key and another `--address` exited with 0, and the wrong address stayed.

**Cause.** The check for an earlier execution compared only the key.

**Fix.** It also compares the address. The command then fails and names both repairs: another key, or the address in every `cluster.json`. It also refuses an existing output directory whose `listen_address` belongs to another address.

**Cost.** None.

**Test.** `TestRepeatedReplacementWithAnotherAddressFails` and `TestRepeatedProposalRefusesADirectoryWithAnotherPort` in `internal/cli/admin`.
