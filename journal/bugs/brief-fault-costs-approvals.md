# A brief fault of all endpoints sends unanimous claims to a person (open)

**Found by** a second tester of the handling of [lost samples](../lost-samples.md), a model, on 7 real nodes at 2 claims a second. It is a regression: `61b2c117` paid all these claims.

**Symptom.** Calls ended with `502` for 1 s, or the requests of 3 s got no reply. Then 3 to 6 of about 30 claims needed a person, and `quorate retry` paid none. Faults of 20 s or more cost nothing.

**Cause.** The fault ends before a control call can meet it, so the loss is confirmed and the next approval abstains. To one node it looks like a failure that selects a few denials.

The node's own timeout, and a restart during a call that is older than half the expiry, count as lost samples too. With models ten times slower for 30 s, 1% to 6% of the claims needed a person.
Letting a timed-out call run beside its repetition, and finishing open calls at SIGTERM, are untried.

**Why it stays.** To excuse it on the evidence of claims alone would let a batch of selected denials excuse itself. Without the rule, `disputecheck` pays disputed claims, which is worse.
Control calls that always run would see such a fault, at a constant cost in quota. That is untried.

**Test.** Expected to fail: `TestBurstOfErrorsThatEndsBeforeAnyControlCallCostsNoApproval`.
