# A node's own probing of a rate limit let claims expire

**Found by** a model developer, in the margin of `TestCapacityOfAReplicaWithoutAnswersAdmitsNoClaim`: up to 3 of the 4 allowed aborts, and 29.2 of 30 s.

**Cause.** A throttled node starts 1.5 times the calls that its endpoint accepts, so a third get `429`. Each doubled its ballot's backoff, and five in a row outlasted the expiry.

**Fix.** While the throttle paces the calls, the first five backoffs after `429` take at most 1 s. Of 108 runs of that test none aborts a claim, against 29 of 63. The longest wait is 23.4 s.

**Cost.** A ballot whose calls are all rejected falls to the late priority after about 5 s instead of 15 s.

**Test.** `TestRejectionsOfTheThrottlesOwnProbesLetFewClaimsExpire`.
