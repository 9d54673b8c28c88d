# A repeated token revocation reported success without effect

**Found by** independent model testers of the gateway and of the operator's tools.

**Symptom.** After `token revoke` had failed for lack of a quorum, its repeat exited with 0 while other gateways still accepted the secret.

**Cause.** The command certified only the tokens that it had just marked, and ignored the tombstones of the failed run.

**Fix.** It certifies every tombstone of the name, also if no valid token of that name remains. It then [succeeds only if one was uncertified](old-tombstone-reports-revocation.md).

**Cost.** A repeat takes about 3 s and needs the nodes, even if nothing is left to certify.

**Test.** `TestRepeatedRevocationCertifiesTheTombstonesOfAFailedOne` in `cmd/quorate`.
