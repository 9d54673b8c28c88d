# A brief fault of all endpoints sends unanimous claims to a person (partly open)

**Found by** a second tester of the handling of [lost samples](../lost-samples.md), a model, on 7 real nodes at 2 claims a second. It is a regression: `61b2c117` paid all these claims.

**Symptom.** Calls ended with `502` for 1 s, or the requests of 3 s got no reply. Then 3 to 6 of about 30 claims needed a person, and `quorate retry` paid none. Faults of 20 s or more cost nothing.

**Cause.** The fault ends before a control call can meet it, so the loss is confirmed and the next approval abstains. To one node it looks like a failure that selects a few denials.

The node's own timeout, and a restart during a call that is older than half the expiry, count as lost samples too. With models ten times slower for 30 s, 1% to 6% of the claims needed a person.

**Fix.** [A timed-out call stays open, a common cut is excused, and a control call starts as soon as new calls hang.](../lost-sample-evidence.md)
On 7 real nodes at 20 claims a second, 1 s of `502` left 0 of 400 claims unpaid instead of 5, and 3 s of lost requests 0 instead of 64.

**What stays.** A fault that fails under about 20 calls of a node, and lost requests for less than twice the fastest latency. A few selected denials look the same to a node.
Claims that wait for a lost request still expire, and need `quorate retry`.

**Test.** `TestBriefFaultOfAllCallsCostsNoApprovalUnderLoad`, `TestDroppedConnectionCostsNoApprovalAndDelaysItsBallotsByOneCall`, `TestSlowdownCostsNoApprovalAndNoFirstAnswer`, `TestSlowModelHasNoOverdueCall`.
Expected to fail: `TestBurstOfErrorsThatEndsBeforeAnyControlCallCostsNoApproval`.
