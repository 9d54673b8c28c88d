# Rotating a token removed its expiry

**Found by** an independent model tester of the clients.

**Symptom.** `token add --rotate` without `--expires` made a secret that never expired.

**Cause.** Only the payout limit was inherited.

**Fix.** The new secret gets the lifetime of the previous one, from now.

**Cost.** A rotation can lengthen a lifetime, but no longer remove it.

**Test.** `TestRotationKeepsTheLifetimeOfAToken` in `internal/config/deployment`.
