# After an outage of 429s, the pacer made timely denials late

**Found by** an independent model tester of [the fix](bug-retries-sustain-rate-limit.md#a-rate-for-the-whole-node) that caused it.

**Symptom.** Four denying endpoints answered 429 for 11 s, and then had no limit. Their approvals took 2 s and their denials 7 s. In three runs, 13 real nodes paid 6, 5 and 3 of 22 disputed claims, and none before that fix.

**Cause.** The rate took about 3 s to rise, and a ballot was exempt only from the last time that suits the median latency.

**Fix.** Once a ballot has only the answer window and 2 s left, the rate rises to 100 calls a second at once, unless the previous request was rejected. Four runs then paid none.

**Cost.** Those calls can exceed a limit that counts rejected requests again. With 30 requests in 5 s, three real runs paid 5, 0 and 0 of 88 claims. One run paid none before this fix, and one paid 24 without a pacer.
With 50 requests in 10 s and rejections of 2 ms, one node lost 33 instead of 13 ballots in virtual time, about as many as without a pacer. A rate of 30 was too low for the test below, and still paid 3 of the 88 claims in one of two runs.

**Test.** `TestSlowRepliesAfterAnOutageOfRateLimitsPrecedeTheExpiry`.
