# A gateway reordered amendments after an outage

**Found by** independent model testers of the gateway and of recorded histories.

**Symptom.** After 3 s without a quorum, six amendments that were sent 400 ms apart to one gateway committed in random order. All got `200`, and the wrong total was owed.

**Cause.** Each request waited for a recent quorum read of the revocations before it reached the client, whose queue defines the order. The end of that read woke all requests at once. The read of the token file, the wait for body memory and the parser could reorder requests in the same way.

**Fix.** A writing request takes a ticket before anything else, and reaches the client only after all earlier tickets that belong to its history, or whose history is still unknown (`internal/gateway/arrival_order.go`). The client confirms the token afterwards, before it signs (`WithAuthorization`). The lines of one `/v1/amendments` request take their positions under one lock. A body for which there is no memory gets `429` at once instead of after 1 s.

A caller chooses how long its upload takes, so an upload keeps its ticket for only 0.1 s, and takes a new one at its end. Reading the body before the token would have needed no tickets, but callers without a token could then fill the memory.

The first version passed all requests on one at a time, whatever their history. With five clusters on four cores, a burst then waited up to 10 s for its tickets, because each handoff needed the scheduler.

**Cost.** A slow upload delays other submissions by up to 0.1 s, and a slow read of one token file delays all of them. A [paused gateway](paused-gateway-reorders.md) needs a fix of its own.

**Test.** `TestSubmissionsDuringAnOutageKeepTheirOrderAndEndWithTheirCallers` and `TestSubmissionKeepsItsPositionWhileItsTokenIsRead` in `internal/gateway`.
