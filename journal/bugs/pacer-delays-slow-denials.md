# After an outage of 429s, the pacer made timely denials late

**Found by** an independent model tester of [the fix](retries-sustain-rate-limit.md#a-rate-for-the-whole-node) that caused it.

**Symptom.** Four denying endpoints answered 429 for 11 s, and then had no limit. Their approvals took 2 s and their denials 7 s. In three runs, 13 real nodes paid 6, 5 and 3 of 22 disputed claims, and none before that fix.

**Cause.** The rate took about 3 s to rise, and a ballot was exempt only from the last time that suits the median latency.

**Fix.** Once a ballot has only the answer window and 2 s left, the rate rises to 100 calls a second at once, unless the previous request was rejected. Four runs then paid none.

**A regression.** The first version did so at every call, which undid each reduction while a 429 was on its way. With 30 requests in 5 s, rejected ones included, and rejections of 0.3 s, another independent model tester had 8 to 25 of 88 claims paid.
With only one such rise while calls are paced, a third tester had 5 or 6 of 56 claims paid after a second outage.
The rate now rises once after each outage, and no more if a rejection has followed a rise within 2 s. Three runs of the counting limit paid 0, 2 and 0 claims, and three with a second outage none.

**Cost.** That rise can exceed a limit that counts rejected requests. A rate of 30 was too low for the test below.

**Still open.** A fourth tester compared three builds on 13 real nodes. Each cell has the disputed claims that its runs paid.

| Denying endpoints | Without a pacer | One rise while paced | Now |
|---|---|---|---|
| Two outages, 6 s apart, of 56 claims | 0, 0 | 6, 6, 5 | 0 |
| Two outages, 1.8 s apart, of 56 | 0 | 5 | 9, 8 |
| A limit that counts rejections, of 88 | 17 | 0 | 0, 0 |
| An outage and then such a limit, of 100 | not run | 0, 4 | 16, 19, 11 |

A second outage within 2 s looks like a limit that the rise has exceeded. The last rule stays, because only that case was measured as worse than without a pacer.

**Tests.** `TestSlowRepliesAfterAnOutageOfRateLimitsPrecedeTheExpiry`, `TestSlowRepliesAfterASecondOutageOfRateLimitsPrecedeTheExpiry` and `TestSlowRejectionsRaiseTheCallRateOnlyOnce`.
Expected to fail: the second case of `TestSlowRepliesAfterTwoCloseOutagesOfRateLimitsPrecedeTheExpiry`.

**Fixed** by the [work queue](../work-queue.md) under rules version 5, which replaces the mechanisms above. A ballot stays owed through any fault of the endpoint, and a late one counts.
Its test is `TestEveryBallotSurvivesAnOutageAndTheCapacityReturnsWithin30Seconds`.
