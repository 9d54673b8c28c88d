# A gateway signs nothing while its round trip exceeds 3 s

**Status.** Open.

**Found by** an independent model tester of the gateway's fixes.

**Symptom.** With a round trip of 3.1 s to the nodes, claims got `503` after their whole wait. The previous release admitted them, although its reads failed too. At 2.2 s claims are decided.

**Cause.** A gateway [signs only within 3 s](bug-token-outlives-request.md) of the start of a quorum read of the revocations. A slower read has expired when it ends.

**Why it remains.** `token revoke` reports success 3 s after the certification. A slower read can miss such a revocation, so accepting it would let a revoked token submit claims again. A longer delay only moves the limit, and slows every revocation.

**Test.** `TestSlowReadOfRevocationsAuthorizesSigning` in `internal/gateway` is expected to fail.
