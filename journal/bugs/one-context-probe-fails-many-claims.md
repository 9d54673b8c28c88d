# One hung or blank filler probe failed every long claim for minutes

**Found by** an independent model tester of the model connector.

**Symptom.** After 3 s of lost requests, nothing committed for 119 s. After one blank reply, 299 claims in a row aborted.

**Cause.** All calls awaited one probe, which had a timeout of 2 minutes and no retry. A blank reply was cached as a result for 5 minutes.

**Fix.** A probe is retried after a transient failure or a blank reply. A filler probe is repeated every 5 s and ends after 20 s. Split probes belong to one call, and a result that rejects a prompt is never reused.

**Cost.** A filler probe that takes over 5 s is sent up to four times, if slots are free.

**Test.** `TestOneFaultyProbeFailsNoCall`.
