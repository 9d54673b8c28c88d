# A request that was never sent counted as a lost sample

**Found by** a model tester, on 4 real nodes. It is a regression of the pacing of dials.

**Symptom.** An HTTP/2 endpoint restarted gracefully during a burst, and refused connections for about a second. 40 to 104 of 600 unanimous claims aborted with `insufficient_votes`.

**Cause.** An error counted as a possible loss by the duration of its call, which included the wait for a dial.

**Fix.** A request without a connection loses no sample, and the duration counts from the connection. A padded prompt reports neither, because it can follow the reply to a claim.

**Test.** `TestFailureReportsItsWaitForAConnection`, `TestWaitForAConnectionLosesNoSample`.
