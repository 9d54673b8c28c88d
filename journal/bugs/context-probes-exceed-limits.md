# Context probes ignored `max_concurrency` and the call budget

**Found by** an independent model tester of the model connector.

**Symptom.** A node with a limit of 8 had 35 requests in flight. On a server with one slot, every long claim aborted.

**Cause.** Only the voter counted requests, and it never saw the probes.

**Fix.** Probes take the slots that calls leave free, including that of a call which has its reply. Each is charged to the budget of extra calls.

**Cost.** At the limit, probes run after the reply.

**Test.** `TestContextProbesStayWithinTheConcurrencyLimit`.
