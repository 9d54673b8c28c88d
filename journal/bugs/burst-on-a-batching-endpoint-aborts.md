# A burst on a batching endpoint aborts admitted claims

**Found by** an independent model tester of the fixes for model outages.

**Symptom.** An endpoint shares a throughput of 6 calls a second among all its calls. On 13 nodes, a burst of 200 aborted 26 claims before the
[fix for lost requests](lost-request-gets-no-backup.md), 66 with an early form of it, and 41 with `"hedging": "off"`.

**Cause.** On such an endpoint every further call slows the admitted ones. Backup calls do, and probably the calls for waiting claims.

**Partial fix.** Backup calls are withheld while replies are late. A stricter limit was tried, and dropped denials; the entry above has the measurements.
A burst shows its late replies only after the backup calls have started. An overloaded node now cancels those once they are overdue too, unless any later request has been answered.
In seven runs on four real nodes, the slowest call took 15 to 17 s with that cancellation, 16 to 19 s without it, and 15 s before the fix for lost requests. None of those runs aborted a claim.
On a busier machine, each of the three builds aborted some.

**Cost.** If the first request was lost as well, its ballot depends on the second backup call.

**Test.** `TestBackupCallsDoNotMakeABatchingEndpointMissTheExpiry`, `TestLateRepliesCancelNoBackupCallOfALostBurst`. Expected to fail: `TestOverloadOfABatchingEndpointReachesNoAdjuster`.

**Attempt.** In one run each, that test sent 153 claims to adjusters with backup calls, and none without any. Deleting them was not kept, because a lost request would then lose its denial.
A fix is left to try: admitting fewer claims of a burst, so that their backup calls fit.

**Fixed** by the [work queue](../work-queue.md) under rules version 5, which replaces the mechanisms above. That needs `max_concurrency`; an [undeclared limit](undeclared-limit-delays-claims.md) remains open.
Its test is `TestOverloadOfABatchingEndpointReachesNoAdjuster`.
