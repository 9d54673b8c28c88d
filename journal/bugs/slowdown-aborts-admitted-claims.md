# A sudden slowdown of a saturated endpoint aborted admitted claims

**Found by** the project's own fault runs, and reproduced by an independent model tester.

**Symptom.** An endpoint with 32 slots became three times slower in an overload. In virtual time, 128 of 742 claims expired and went to adjusters instead of getting 429.

**Cause.** The window let a queue grow to 9 s, which then took 27 s to drain.

**Fix.** While the endpoint queues, the window covers about 3.3 s of its throughput. With the full expiry of 20 s, targets of 6.5, 5.6 and 5 s left 35, 6 and 0 such claims. Once time in the line counted toward the expiry, 5 s left 44, 4 s left 6 to 12, and 3.3 s none in 40 runs. The window stays at least 40 claims, because an endpoint with 8 slots otherwise failed its test at three quarters of its capacity. The small window alone kept refusing claims after an unlimited endpoint slowed to 12 s, so it ends once every reply has been late for 15 s.

**Still open.** A greater slowdown still aborts claims, and so can a threefold one on an endpoint that serves under 12 calls a second. Any window that keeps the slots busy fails for some factor, an admission cannot be undone, and an outcome is due within 30 s. The claim can be retried.

**Cost.** A queuing endpoint has about two fifths of the room, so more of a burst gets 429.

**Test.** `TestOverloadByAThreefoldSlowdownReachesNoAdjuster`. Expected to fail: `TestOverloadByAnEightfoldSlowdownReachesNoAdjuster`.

**Fixed** by the [work queue](../work-queue.md) under rules version 5, which replaces the mechanisms above. Claims that queue behind `max_concurrency` no longer expire. An [undeclared limit](undeclared-limit-delays-claims.md) remains open.
Its test is `TestOverloadByAnEightfoldSlowdownReachesNoAdjuster`.
