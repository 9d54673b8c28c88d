# An upload of over 0.1 s committed after a later amendment

**Found by** an independent model tester of the gateway's fixes.

**Symptom.** Two amendments followed each other on one HTTP/2 connection, which stalled for 200 ms within the first body. Both got `200`, and 12 of 30 histories owed the amount of the first. A burst of 1,000 amendments without any fault reordered 27 of 164 pairs.

**Cause.** So that a stalled upload does not block other requests, it gave up its arrival ticket after 0.1 s, and took a new one when its handler had read the body.

**Fix.** A ticket never changes its position. Later requests can pass it only until its body ends. On HTTP/2 the connection reports that end before it delivers the next frame. If a later request of the same history has passed, the slow one gets `503` and is not forwarded. An original is exempt, because the ledger admits nothing before it. The scripts then reordered 0 of 30 and 0 of 478.

**Rejected.** Without the connection's report, 77 to 90 requests of the burst got `503`. In each of two traced runs, 52 of them had ended before their successors. Holding the whole connection during an upload would avoid every such `503`, but one stalled caller behind a proxy would then delay the others by 30 s.

**Cost.** 22 of the burst's 1,000 requests got `503`. Its client interleaves the bodies, so a later one can end first.

**Test.** `TestSlowUploadKeepsItsPosition`, `TestOvertakenUploadIsNotForwarded` and `TestReceivedBodyHoldsLaterRequestsUntilItsHandlerRuns` in `internal/gateway`, and `TestStreamsReachTheirHandlersInOrder` in `internal/transport/httpserver`.
