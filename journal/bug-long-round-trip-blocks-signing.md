# A gateway signed nothing while its round trip exceeded 3 s (partly open)

**Found by** an independent model tester of the gateway's fixes.

**Symptom.** After the round trip to the nodes had risen to 3.1 s, 6 of 6 claims got `503` after their whole wait. Release 3f16028 admitted them.

**Cause.** A gateway [signed only within 3 s](bug-token-outlives-request.md) of the start of a quorum read of the revocations. A slower read had expired when it ended.

**Fix.** A read authorizes signatures for 3 s from its end, and for at most 8 s from its start. That is the read timeout, so every read that succeeds is usable. `token revoke` waits those 8 s, so still no signature follows its report. The 6 claims then got `202` after their wait of 20 s, as on 3f16028.

**Cost.** `token revoke` took 8.3 and 8.5 s instead of 3.3 s. New requests are refused as early as before. At such a round trip, lookups exceed their call timeout of 3 s in every release, so reads and amendments still fail.

**What remains.** An independent model tester showed that this helps only on connections that were opened while the link was faster. After a reset at 3.1 s, no node is reachable, as before the fix. A client closes a connection after 3 s of silence, which precedes the first reply of the handshake. A real link would fail earlier, at the 2 s limit of a TCP connect. Until its first reply, such a link looks like one that drops packets, and longer limits would delay the reconnection after each partition.

**Attempt.** A repeated connection attempt waited for up to 8 s a round trip, while further attempts overlapped it every 2 s. Its unit tests passed. On four node processes, 20 s after a reset at 3.1 s, 6 of 6 claims still got `503` and the one that was read back was not admitted, as without the change (one run each). The limit that remained was not identified, and the change was discarded.

**Test.** `TestSlowReadOfRevocationsAuthorizesSigning` in `internal/gateway`. `TestFirstReplyArrivesOnALongRoundTrip` in `internal/transport` is expected to fail.

**Between nodes.** An independent model tester of the fix for [distant replicas](bug-distant-replicas-lose-votes.md) found a worse effect. Idle connections for shards close, and cannot reopen at a round trip of 3.2 s.
After 15 s without claims, four such dissenters cast no vote, and 12 of 12 disputed claims were paid. The cause is inferred from the code.
