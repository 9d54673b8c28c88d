# A waiting denial could be neither approved nor overturned

**Found by** an independent model tester of payments (case payments-4).

**Symptom.** An own approval was refused with the advice to overturn, and the overturn because the history had no commit.

**Cause.** Only commits without a hold counted as something to overturn.

**Fix.** Under rules version 6 a waiting commit counts too. Its payout has the same guards as a total.

**Test.** `TestWaitingCommitCanBeOverturned`.
