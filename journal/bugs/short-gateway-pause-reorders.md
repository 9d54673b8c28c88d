# A gateway pause of under 0.3 s can reorder overlapping amendments

**Status.** Fixed for requests that [name their predecessor](../named-predecessors.md). For others it is an assumption of promise 3.

**Found by** an independent model tester of the gateway's fixes.

**Symptom.** Four amendments that were sent 50 ms apart on separate connections, during a pause of 215 ms, all got `200` and committed in random order. Once $3,000 was owed instead of $5,000.
An independent model tester of the core also saw it with amendments 400 ms apart, in 1 and 2 of 60 histories, on a gateway that lacked processor time.

**Cause.** Requests that the gateway has not read have no order that it knows. It [refuses them](paused-gateway-reorders.md) only after a pause of 0.3 s or more.

**Lack of processor time.** Six traced runs had 22 reordered histories. In all 22, the handlers had started in the wrong order, up to 2.3 s after the requests were sent, so the gateway never knew the right one. The timer of a slow upload fired for 3 of 1,080 requests and caused none. The guard measures the delay of its own checks, which can be short while a connection still waits to be read. In some, it had also [missed a request of its backlog](pause-guard-uses-parsing-order.md), which is fixed.

**Attempt.** With a threshold of 40 ms, that case got `503` in 8 of 8 histories. Amendments 4 ms apart in a pause of about 25 ms were then reordered in 8 of 8. Every threshold leaves such a case, and a lower one treats ordinary scheduling delays as pauses, so it stays. The kernel's receive times do not help, because a request on a new TLS connection is not sent until the gateway resumes. A complete fix needs the caller to state the order, or refuses all overlapping requests of a history.

**Why no gateway can fix it completely.** Three facts are fixed by released behavior. A request does not name its predecessor. The suffix of an amendment implies no order. Two amendments that arrive 400 ms apart on separate connections are both admitted in that order, even if the first has no response yet. Compare two runs:

| Time | Run 1 | Run 2 |
|---|---|---|
| 0 ms | The caller sends X. The paused host, or its full accept queue, drops the first segment. | The same pause occurs, and nothing is sent. |
| 600 ms | The caller sends Y, which arrives. | The caller sends Y, which arrives. |
| 1,000 ms | TCP retransmits X, which arrives. | The caller sends X, which arrives. |

The gateway receives the same requests at the same times, so it acts alike. Run 2 obliges it to commit Y before X, which is wrong in run 1. The pause can be arbitrarily short.

The argument needs a delay before the gateway's socket. If only the process pauses and nothing is dropped, TLS still hides the order: a caller that opens two connections during the pause and then sends Y and X looks like one whose earlier X and later Y finish their handshakes in reverse. The gateway can then only refuse. Without a threshold it must refuse whenever the handshakes of two requests overlap, because it always takes some time to answer one. That needs the kernel's arrival time of each connection, refuses healthy callers and leaves run 1, so it was not built. The [order within one HTTP/2 connection](http2-streams-reorder.md) is known, and is kept without any threshold.

**Without a predecessor.** Wait for each `202`, or send the amendments in one body to `/v1/amendments`.

**Test.** `TestAmendmentsFollowTheirNamedPredecessorsInAnyOrderOfCalls` in `client`.
