# A debt of tokens stopped a ready cluster for minutes

**Found by** an independent tester of model endpoints, a model (endpoints-13), and the tester of the review's leads (leads-18).

**Symptom.** A claim took 557 s after an outage of 180 s, and 115 s behind one that exceeded the quota of a minute.

**Cause.** Health checks charged the quota without waiting for it, and the capacity ignored the debt.

**Fix.** Checks wait for the quota. A debt of over 16 s reduces the capacity, which is 0 from 20 s.

**Cost.** Under a quota of a few calls a minute, an outage and its end are noticed later.

**Test.** `TestHealthChecksOfAnOutageLeaveNoDebtOfTokens`, `TestChargeAboveTheQuotaEndsTheCapacityUntilItIsRepaid`.
