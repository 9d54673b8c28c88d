# The feed lacked a record whose certificate few nodes held

**Found by** a lead of the independent model testers.

**Symptom.** During partitions the feed lagged another gateway's by 2 s. In a client test, a record that only one node reported as certified never appeared.

**Cause.** The feed ended at the size that f+1 nodes had reported, although one certificate is proof enough.

**Fix.** If the size that a node reports stays unconfirmed for 250 ms, the client asks that node for the certificate.

**Cost.** A faulty node can cause four small requests a second to itself. The feed still lags while no reachable honest node holds the certificate; only claim reads are linearizable.

**Test.** `TestFeedShowsARecordThatOnlyOneNodeReportsAsCertified` in `client`.
