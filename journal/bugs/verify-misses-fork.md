# `verify` missed a fork that two proofs showed

**Found by** an independent model tester of the commands.

**Symptom.** Two results verified together, although their proofs held different roots of the first 8 records.

**Cause.** Only three roots of each certificate were compared.

**Fix.** Every node on the path of a proof, and every sibling, is compared.

**Cost.** The verifier keeps up to two hashes for each level of each proof.

**Test.** `TestSubtreesOfTwoProofsShowAFork` in `verify`.
