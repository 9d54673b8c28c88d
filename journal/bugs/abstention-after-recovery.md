# A node abstained without a call although its endpoint worked again

**Found by** two independent model testers.

**Symptom.** After an outage of all models for 22 s, the nine fastest reopened admission and paid 20 of 20 claims that the other four would have denied.
In another run, one lost probe stretched an outage of 5 s to 26 s, and 27 of 35 disputed claims were paid.

**Cause.** Until a probe had succeeded, the node made no call. That takes a model latency after the recovery, and a whole timeout after a lost probe.

**Fix.** Every ballot makes its first call, whatever the node knows of the endpoint. In a lasting outage, that call gets the answer window, or twice the median latency if that is longer.

**Cost.** An endpoint that is down still gets one request for each claim. While it hangs, the claims that need its ballot wait for that time instead of none.
A server that queues those requests and ignores their cancellation has to work them off after its recovery.

**Test.** `TestBallotAfterALongOutageDoesNotDependOnAProbe`, `TestLostProbeDoesNotProlongAnOutage`.
