# An old tombstone made a token revocation report success

**Found by** an independent model tester of the gateway's fixes. No release had it.

**Symptom.** A token was rotated at a second gateway. `token revoke` at the first, which lacked the new secret, reported "in effect on every gateway" while that secret still submitted claims.

**Cause.** To [finish a failed revocation](repeated-token-revocation.md), the command accepted any tombstone of the name in place of a token, also one that was certified long ago.

**Fix.** Without a token of that name, it succeeds only if a quorum read shows an uncertified tombstone. Otherwise it still certifies the tombstones, and then fails with a message that says so.

**Cost.** One more quorum read, or 8 s more in an outage. The repeat of a failed command also exits with 1 if the gateway has certified the revocation meanwhile. The command never covers a secret that its directory lacks.

**Test.** `TestRevocationFailsIfTheNameHasOnlyCertifiedTombstones` in `cmd/quorate`.
