# A gateway pause of under 0.3 s can reorder overlapping amendments

**Status.** Open.

**Found by** an independent model tester of the gateway's fixes.

**Symptom.** Four amendments that were sent 50 ms apart on separate connections, during a pause of 215 ms, all got `200` and committed in random order. Once $3,000 was owed instead of $5,000.

**Cause.** Requests that the gateway has not read have no order that it knows. It [refuses them](bug-paused-gateway-reorders.md) only after a pause of 0.3 s or more.

**Attempt.** With a threshold of 40 ms, that case got `503` in 8 of 8 histories. Amendments 4 ms apart in a pause of about 25 ms were then reordered in 8 of 8. Every threshold leaves such a case, and a lower one treats ordinary scheduling delays as pauses, so it stays. The kernel's receive times do not help, because a request on a new TLS connection is not sent until the gateway resumes. A complete fix needs the caller to state the order, or refuses all overlapping requests of a history.

**Workaround.** Wait for each `202`, or send the amendments in one body to `/v1/amendments`.

**Test.** `TestShortPauseRefusesSubmissionsOfUnknownOrder` in `internal/gateway` is expected to fail.
