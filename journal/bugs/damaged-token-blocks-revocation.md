# One damaged token file prevented another token's revocation

**Found by** an independent model tester of the clients.

**Symptom.** With an empty file in `tokens/`, `token revoke` failed, and the leaked secret kept working.

**Cause.** The command stopped at any error of the listing, before it wrote a tombstone.

**Fix.** It revokes and certifies the readable tokens first. It then still fails, because the damaged file may have the same name.

**Cost.** None.

**Test.** `TestDamagedTokenFilePreventsNoOtherRevocation` in `internal/config/deployment`.
