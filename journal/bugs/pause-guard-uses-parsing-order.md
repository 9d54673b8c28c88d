# After a gateway pause, an amendment overtook its original

**Found by** an independent model tester of the gateway's fixes. The fix for [two claims with one ID](pause-reorders-one-claim-id.md) had made it frequent.

**Symptom.** An original and, 500 ms later, its amendment reached a paused gateway. 14 of 160 amendments got `409 unknown_original`.

**Cause.** The pause guard judged a request by the time at which it had been parsed, whereas admission follows the arrival tickets. A trace of a gateway that lacked processor time showed the same mistake again: a request that had its ticket within the backlog, but was parsed after it, escaped the guard.

**Fix.** The guard uses the position and the time of the ticket. It decides only when every request of the backlog has a known history, has failed or is a slow upload. In two runs, 0 of 160 amendments then got `409`.

**Cost.** Those amendments get `503`.

**Test.** `TestPauseGuardComparesTicketsOfOriginalAndAmendment` and `TestPauseGuardCoversARequestThatIsParsedAfterTheBacklog` in `internal/gateway`.
