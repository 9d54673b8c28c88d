# With a long expiry, an overload got `503` instead of `429`

**Found by** a model developer, in a stress test with models of 90 s and an expiry of 360 s.

**Symptom.** A claim that found no capacity got `503 no quorum answered in time` after 9 s, which leaves its outcome open.

**Cause.** The admission queue's timeout was two fifths of the expiry, here 144 s. The gateway's timeout does not depend on the expiry.

**Fix.** The queue's timeout is at most the documented 8 s. On four nodes with three model slots each, 10 of 20 claims got `503` after 9.0 s, and now get `429` after 8.1 to 8.4 s.

**Cost.** A caller with a long `wait` no longer queues for longer, and must retry. In a simulation of four replicas with an expiry of 150 s, models of 25 to 100 s and 11 or 100 claims a second, neither timeout refused a claim.
Bursts were not measured. Three real-clock tests that keep claims in the queue set a longer timeout through a hook.

**Tests.** `TestLongExpiryDoesNotExtendTheAdmissionQueueTimeout` and `TestWaitAgesKeepTheirDurationBetweenDifferentExpiries`.

## A full ledger

Its 384 MiB hold about 6,300 claims of 64 KB, which slow models can keep open. `LEDGER_FULL` voids no signed copy, so a node can still get the claim admitted, and `429` would wrongly promise that it left no record.

**Fix.** From half of a bound, a node's headroom is at most the number of claims of the mean size that fit below 15/16 of it. The client then refuses a claim before it signs it. No replicated rule changes.
Four real nodes with models of 100 s got 100 claims of 60 KB a second from the Go client, once for each build. Before, admission took up to 48 s, far beyond a gateway's 9 s.
Now it takes at most 0.45 s, and the claims beyond 6,274 are refused. A single gateway whose callers wait reached only 2,950 open claims.

**Cost.** Live claims use a sixteenth less of the ledger. **Test.** `TestFullLedgerRefusesClaimsBeforeTheyAreSigned`.

## Open

A claim that is signed all the same still ends in `503`. That is a bulk claim, which has half of the bounds and no headroom, or one of a burst that outruns the reports or has far larger claims.
A fix needs a refusal that voids the copies, which changes the replicated rules. `TestLedgerThatStaysFullRefusesASubmission` is expected to fail.
