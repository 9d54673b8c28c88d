# An exhausted quota was not an outage under load

**Found by** an independent model tester of the model connector.

**Symptom.** Every request got 429 for 50 s, while `/readyz` stayed 200 and admitted claims aborted.

**Cause.** A rate-limited probe was ignored while any new call was in flight, and a call that awaited its own rejection counted as one.

**Fix.** Only a call that has outlasted a whole probe counts as accepted.

**Cost.** None.

**Test.** `TestExhaustedQuotaIsAnOutageUnderLoad`.
