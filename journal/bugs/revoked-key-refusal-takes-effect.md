# Submissions that got 403 for a revoked client key were committed

**Found by** an independent model tester of the gateway.

**Symptom.** 24 of 30 submissions that were in flight during `revoke-client-key` got `403 client_key_revoked`, and all 24 were owed.

**Cause.** The client replaced a timeout by `ErrKeyRevoked` although the submission was signed. It also took the refusal of a resent batch for a refusal of its first execution.

**Fix.** Once a submission is signed, every error that the ledger does not prove for all its copies is `ErrUnavailable`. The same now holds for a resolution, an admin command and a token revocation that have been sent.

**Cost.** Such a caller learns of the revoked key from the text of the error, and from the status of its retry.

**Test.** `TestSignedSubmissionIsNotRefusedForARevokedKey` in `client`.
