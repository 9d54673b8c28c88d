# Repeats of erased claims delayed other claims

**Found by** a model tester of the clients.

**Symptom.** Beside 300 repeats a second of 20 erased histories, new claims of another token took up to 12 s with instant models.

**Cause.** An entry node refuses a whole batch with an erased claim. Its other claims were signed again just when the erased history could start its next run, so they shared the next batch too.

**Fix.** Withdrawn claims share a delivery only with each other, so a claim is withdrawn once. The slowest of 220 new claims took 0.8 s instead of 6.6 s, in one run each.

**Test.** `TestRepeatsOfAnErasedClaimWithdrawAnotherClaimOnlyOnce`.
