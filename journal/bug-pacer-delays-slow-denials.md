# After an outage of 429s, the pacer made timely denials late

**Found by** an independent model tester of [the fix](bug-retries-sustain-rate-limit.md#a-rate-for-the-whole-node) that caused it.

**Symptom.** Four denying endpoints answered 429 for 11 s, and then had no limit. Their approvals took 2 s and their denials 7 s. In three runs, 13 real nodes paid 6, 5 and 3 of 22 disputed claims, and none before that fix.

**Cause.** The rate took about 3 s to rise, and a ballot was exempt only from the last time that suits the median latency.

**Fix.** Once a ballot has only the answer window and 2 s left, the rate rises to 100 calls a second at once, unless the previous request was rejected. Four runs then paid none.

**A regression.** The first version did so at every call, which undid each reduction while a 429 was on its way. With 30 requests in 5 s, rejected ones included, and rejections of 0.3 s, another independent model tester had 8 to 25 of 88 claims paid.
The rate now rises in that way only once while calls are paced. Four runs of that case paid 0, 1, 0 and 0, and four of the first case none.

**Cost.** That one rise can exceed a limit that counts rejected requests. A rate of 30 was too low for the test below.

**Tests.** `TestSlowRepliesAfterAnOutageOfRateLimitsPrecedeTheExpiry` and `TestSlowRejectionsRaiseTheCallRateOnlyOnce`.
