# Abandoned submissions kept their sockets during an outage

**Found by** an independent model tester of the gateway.

**Symptom.** With a limit of 1,024 descriptors, 1,200 submissions whose callers had disconnected kept the gateway from reconnecting to the nodes for over 35 s after a partition.

**Cause.** The wait for a read of the revocations preceded the read of the body, and `net/http` notices the disconnect of an HTTP/1 caller only after the body.

**Fix.** The body is read before that wait; see [the order of amendments](amendment-order-after-outage.md).

**Cost.** A token that another gateway has revoked can occupy its share of the body memory until this gateway learns of the revocation.

**Test.** `TestSubmissionsDuringAnOutageKeepTheirOrderAndEndWithTheirCallers` in `internal/gateway`.
