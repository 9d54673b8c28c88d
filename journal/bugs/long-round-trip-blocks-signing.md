# A gateway signed nothing while its round trip exceeded 3 s

**Found by** an independent model tester of the gateway's fixes.

**Symptom.** After the round trip to the nodes had risen to 3.1 s, 6 of 6 claims got `503` after their whole wait. Release 3f16028 admitted them.

**Cause.** A gateway [signed only within 3 s](token-outlives-request.md) of the start of a quorum read of the revocations. A slower read had expired when it ended.

**Fix.** A read authorizes signatures for 3 s from its end, and for at most 8 s from its start. That is the read timeout, so every read that succeeds is usable. `token revoke` waits those 8 s, so still no signature follows its report. The 6 claims then got `202` after their wait of 20 s, as on 3f16028.

**Cost.** `token revoke` took 8.3 and 8.5 s instead of 3.3 s. New requests are refused as early as before.

**Test.** `TestSlowReadOfRevocationsAuthorizesSigning` in `internal/gateway`.

This helped only on connections that were already open. New ones have [their own entry](long-round-trip-blocks-connections.md).

## A gateway's calls

**Found by** an independent model tester of that fix.

**Symptom.** After a reset at a round trip of 3.1 s, 6 of 6 claims still got `503`. Reads failed even without a reset.

**Cause.** The client's calls had a timeout of 3 s, which bounds what a stalled node holds. It also ended the confirmation of the log that follows each reconnection.

**Fix.** Calls that read have 8 s while the last calls to more than f nodes took about 3 s or longer. The 6 claims then committed, in one run.

**Cost.** While more than f nodes stall, each holds its 128 calls for longer. Fewer cannot extend the timeout.

**Limit.** A read of a decision needs two round trips within its timeout of 8 s. A client that has missed the replacement of every key still has 3 s to connect and fetch the new ones.

**Tests.** `TestReadSucceedsOnALongRoundTrip`, `TestClientConfirmsTheLogOnALongRoundTrip` and `TestStalledMinorityCannotExtendTheCallTimeout` in `client`.
