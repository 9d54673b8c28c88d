# Replies that compress badly exceeded their author's quota

**Found by** an independent tester of the limits, a model, as a lead. A test of the rationale store confirmed it; no real cluster has run it.

**Symptom.** Once replies of over 96 KiB after compression had used the base quota, their dispersal waited for further admissions, which stop while replies wait.

**Cause.** Each admission credited the size of the longest prose, and not that of the longest reply.

**Fix.** It credits 272 KiB, which covers any reply with its overhead.

**Cost.** A faulty author can store and send 2.8 times as much for each admitted claim as before.

**Test.** `TestQuotaCoversTheLargestRepliesIfTheyDoNotCompress`.
