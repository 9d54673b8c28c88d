# A gateway signed nothing while its round trip exceeded 3 s (partly open)

**Found by** an independent model tester of the gateway's fixes.

**Symptom.** After the round trip to the nodes had risen to 3.1 s, 6 of 6 claims got `503` after their whole wait. Release 3f16028 admitted them.

**Cause.** A gateway [signed only within 3 s](bug-token-outlives-request.md) of the start of a quorum read of the revocations. A slower read had expired when it ended.

**Fix.** A read authorizes signatures for 3 s from its end, and for at most 8 s from its start. That is the read timeout, so every read that succeeds is usable. `token revoke` waits those 8 s, so still no signature follows its report. The 6 claims then got `202` after their wait of 20 s, as on 3f16028.

**Cost.** `token revoke` took 8.3 and 8.5 s instead of 3.3 s. New requests are refused as early as before. At such a round trip, lookups exceed their call timeout of 3 s in every release, so reads and amendments still fail.

**Test.** `TestSlowReadOfRevocationsAuthorizesSigning` in `internal/gateway`.

This helped only on connections that were already open. New ones have [their own entry](bug-long-round-trip-blocks-connections.md).

## Open: a gateway's calls

That attempt did not help a gateway: 20 s after a reset at 3.1 s, 6 of 6 claims still got `503` (one run). The client's calls have a timeout of 3 s, which bounds what a stalled node holds.
That explains failed reads. Whether it is the only cause for submissions was not established, and no longer timeout was tried.

`TestReadSucceedsOnALongRoundTrip` in `client` is expected to fail.
