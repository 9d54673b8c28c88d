# Claims at endpoints that hang aborted only after a minute

**Found by** a model's review of the [work queue](../work-queue.md), which had accepted it as a cost.

**Symptom.** When more than f endpoints hung under a steady load, the claims in flight aborted after up to 53 s.

**Cause.** Old calls looked like a server's queue, which stops the expiry until the circuit opens.

**Fix.** A queue needs a cause. If the latest answered call was timely, and calls have since started at no more than twice the proven rate, a silence is a hang, and the expiry continues. The node stays behind, so no decision awaits it.
In virtual time, the same claims abort within 20.8 s.

**Cost.** Claims that would have outlasted a hang of 30 to 50 s now abort, as they do when the endpoints answer with errors.

**What remains.** A hang after a burst, or before the first reply, equals a [small server](undeclared-limit-delays-claims.md) until its first reply, and is treated like one.
With `max_concurrency`, the silence must last a whole expiry. The circuit still opens only at a timeout, and an idle node notices a hang only then:
until a call is older than the slowest healthy reply, a hang and a slower model give a node the same inputs, and a slower model must cause no refusal.

**Tests.** `TestClaimsAtAHangOfAllEndpointsAreDecidedInTime` and `TestSilenceIsAHangUnlessARiseOfTheLoadExplainsIt`. `TestIdleNodeNoticesAHangWithin30Seconds` is expected to fail, and bounds that time at 55 s for a fast model.
