# A burst on a batching endpoint aborts admitted claims (open)

**Found by** an independent model tester of the fixes for model outages.

**Symptom.** An endpoint shares a throughput of 6 calls a second among all its calls. On 13 nodes, a burst of 200 aborted 26 claims before the
[fix for lost requests](bug-lost-request-gets-no-backup.md), 66 with an early form of it, and 41 with `"hedging": "off"`.

**Cause.** On such an endpoint every further call slows the admitted ones. Backup calls do, and probably the calls for waiting claims.

**Fix.** None. Backup calls are withheld while replies are late. A stricter limit was tried, and dropped denials; the entry above has the measurements.

**Cost.** None.

**Test.** Expected to fail: `TestOverloadOfABatchingEndpointReachesNoAdjuster`.
