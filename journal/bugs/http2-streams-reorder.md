# Amendments on one HTTP/2 connection committed out of order

**Found by** an independent model tester of the connectors. Release 3f16028 has it too.

**Symptom.** Five amendments were sent back to back on one connection, with no fault. All got `200`, and 12 of 20 histories had another order.

**Cause.** The server starts a goroutine for each stream, and each took its arrival ticket when the scheduler ran it.

**Fix.** After the headers of a request, the connection delivers no further byte until that request has its ticket, or the server has answered it by itself. No timer is involved. The same script then reordered 0 of 20. `net/http` exposes neither the stream ID nor the decrypted connection, so the gateway now serves HTTP/2 through `golang.org/x/net/http2`. Turning HTTP/2 off would only move the requests to separate connections, which have no order.

**Cost.** Each HTTP/2 request takes one more handoff between goroutines. The functions of `x/net` that this needs are deprecated.

**Test.** `TestStreamsReachTheirHandlersInOrder` in `internal/transport/httpserver`.
