# A load that starts from idle gets 429 if the model takes over 8 s

**Found by** the project's own simulations ([admission](../admission.md)).

**Symptom.** With an unlimited endpoint that answers in 18 s, 206 claims of a load of 11 a second get 429, in virtual time. None aborts, and none is refused after 40 s.

**Cause.** Until the first replies, a slow and large endpoint looks like a small one, and a claim may wait only 8 s.

**Fix.** None. Letting the calls of returned claims run on, as further evidence, left the 206 refusals unchanged, because nearly all concern claims that arrive before the first reply. Admitting them without evidence would send them to adjusters on a small endpoint. `initial_admission_limit` supplies the missing fact.

**Cost.** None.

**Test.** Expected to fail: `TestOverloadIsNotAssumedForAColdModelOf18Seconds`.

**Fixed** by the [work queue](../work-queue.md) under rules version 5, which replaces the mechanisms above. Latency alone limits no live claim.
Its test is `TestOverloadIsNotAssumedForAColdModelOf18Seconds`.
