# Over HTTP/2, a backup call used the connection of its lost request

**Found by** an independent model tester of the gateway and connectors.

**Symptom.** The connections of a denying family were dropped silently, or reached a hung backend that answered pings. New connections worked, but the claim was paid at its expiry. Over HTTP/1.1 it was contested.

**Cause.** A backup call closed only idle connections. The lost request kept its HTTP/2 connection busy, so backup calls and probes became further streams of it.

**Fix.** If HTTP/2 is in use, a backup call replaces the transport, at most once in 5 s. Requests in flight keep their connections, because they may only be slow.
On 13 real nodes, the claim is now contested in both cases.

**Cost.** Up to one new connection pool in 5 s. A replaced connection stays open for 90 s after its last request.

**Test.** `TestBackupCallAvoidsTheHTTP2ConnectionOfItsPrimaryCall`.
