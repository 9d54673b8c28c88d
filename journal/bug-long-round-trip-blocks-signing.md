# A gateway signed nothing while its round trip exceeded 3 s (partly open)

**Found by** an independent model tester of the gateway's fixes.

**Symptom.** After the round trip to the nodes had risen to 3.1 s, 6 of 6 claims got `503` after their whole wait. Release 3f16028 admitted them.

**Cause.** A gateway [signed only within 3 s](bug-token-outlives-request.md) of the start of a quorum read of the revocations. A slower read had expired when it ended.

**Fix.** A read authorizes signatures for 3 s from its end, and for at most 8 s from its start. That is the read timeout, so every read that succeeds is usable. `token revoke` waits those 8 s, so still no signature follows its report. The 6 claims then got `202` after their wait of 20 s, as on 3f16028.

**Cost.** `token revoke` took 8.3 and 8.5 s instead of 3.3 s. New requests are refused as early as before. At such a round trip, lookups exceed their call timeout of 3 s in every release, so reads and amendments still fail.

**Test.** `TestSlowReadOfRevocationsAuthorizesSigning` in `internal/gateway`.

## Open: new connections

An independent model tester showed that this helped only on connections that were already open. A client closed a connection after 3 s of silence, and so before the first reply of the handshake.
A tester of the fix for [distant replicas](bug-distant-replicas-lose-votes.md) found a worse effect between nodes. Idle connections for shards close, and could not reopen at a round trip of 3.2 s.
After 15 s without claims, four such dissenters cast no vote, and 12 of 12 disputed claims were paid.

**Attempt.** In 71857a2, a repeated handshake waited for up to 8 s a round trip. The tester's claims were then contested. But another tester showed that a slow direct link then replaced a fast relay:
claims took up to 39 s instead of 3 s, and 2 of 12 disputed ones were paid. The change was undone.

**Fix left to try.** The same change, with a choice between the direct link and the relay by their latency.

`TestFirstReplyArrivesOnALongRoundTrip` in `internal/transport` is expected to fail.

## Open: a gateway's calls

That attempt did not help a gateway: 20 s after a reset at 3.1 s, 6 of 6 claims still got `503` (one run). The client's calls have a timeout of 3 s, which bounds what a stalled node holds.
That explains failed reads. Whether it is the only cause for submissions was not established, and no longer timeout was tried.

`TestReadSucceedsOnALongRoundTrip` in `client` is expected to fail.
