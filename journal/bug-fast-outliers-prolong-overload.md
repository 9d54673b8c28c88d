# A few fast replies of a slow model make refusals outlast their cause (open)

**Found by** an independent model tester of the model calls. Release 3f16028 has it too.

**Symptom.** An unlimited endpoint gets 11 claims a second. Its calls take 7 to 8 s, and 2% take 0.5 s. After a slowdown of 4 s, 56% to 70% of the claims still got 429 a minute later.

**Cause.** The admission controller takes the fastest reply for the latency without a queue. Typical replies then look queued, and the window falls toward 40 calls, while the load needs 82.

**Fix.** None yet.

**Cost.** None.

**Test.** Expected to fail: `TestOverloadEndsAfterASlowdownDespiteFastOutliers`.
