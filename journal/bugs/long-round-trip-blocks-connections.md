# No connection opened on a round trip of over 3 s

**Found by** independent model testers of the fixes for [signing](long-round-trip-blocks-signing.md) and for [distant replicas](distant-replicas-lose-votes.md).

**Symptom.** After 15 s without claims, four dissenters with a round trip of 3.2 s cast no vote, and 12 of 12 disputed claims were paid.

**Cause.** Idle connections for shards closed. A new one ended after 2 s without a TCP reply or 3 s of silence, and so before the first reply of its handshake.

**First attempt.** In 71857a2, a repeated handshake waited for up to 8 s a round trip. A slow direct link then replaced a fast relay: claims took up to 39 s instead of 3 s, and 2 of 12
disputed ones were paid. With models that take 8 s, the handshake also used up the expiry of the first claim. The change was undone.

**Fix.** That change, with three additions.

- A node [prefers the relay to a slow link](../../docs/internals/network.md#slow-links-and-long-round-trips) while its acknowledgements are faster. The peer signs them, so an intermediate node cannot fake speed.
- Connections for shards stay open, and reopen without waiting for a shard.
- Every handshake adds its round trip to the silence timeout. An idle connection is silent for a round trip and 1.25 s, so it would otherwise keep closing above 1.75 s.

| Case on real processes, one run each | Testers' result | After |
|---|---|---|
| The symptom | 12 of 12 paid | all contested within 8.2 s |
| The same with models of 8 s and no other load | the first paid at 71857a2 | all contested within 15.4 s |
| Two sites with a round trip of 5 s and a fast common neighbor | up to 39 s at 71857a2 | 2 s |
| Four dissenters with a round trip of 6 s and such a neighbor | 2 of 12 paid at 71857a2 | all contested |

**Cost.** An idle node keeps 24 more connections, each with a ping every 1.25 s. A repeated attempt to reach a silent address fails after 8 s instead of 2 or 3 s.
If every fast common neighbor is Byzantine, they can force a change of route after 4 s, 16 s, 64 s and so on. Each loses the messages in flight, and delays shards by 3 s and a handshake.
Before, such neighbors could cut the two nodes off entirely.

**Rejected.** Measuring every link continuously would move the traffic of a congested link to the relay, which shares that link.

**Tests.** In `internal/transport`, `TestSecondHandshakeSucceedsOnALongRoundTrip`, `TestIdleConnectionSurvivesARoundTripBelowTheSilenceTimeout`, `TestRelayIsPreferredOnlyWhileTheDirectLinkIsSlow` and
`TestSlowLinkIsUsedOnlyWhileTheIntermediateIsDown`. `TestByzantineIntermediateCannotKeepARouteFromASlowLink` fails without the deadline for acknowledgements, and without the backoff.
In `internal/node/rationale`, `TestDispersalAfterAnIdlePeriodNeedsNoHandshake`.
