# Over HTTPS, commands sent every retry on a dead connection

**Found by** an independent model tester of the clients.

**Symptom.** `submit` gave up after 184 s on a gateway that hung, while new connections to that URL worked.

**Cause.** A timeout ends an HTTP/2 stream and not its connection, and no ping checked the connection.

**Fix.** A silent connection is pinged after 15 s, and closed 15 s later.

**Cost.** None is known.

**Test.** `TestSilentHTTP2ConnectionIsReplaced` in `internal/gateway/api`.
