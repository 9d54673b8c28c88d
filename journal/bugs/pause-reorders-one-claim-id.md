# A gateway pause let the later of two different requests for one claim ID win

**Found by** an independent model tester of the gateway's fixes.

**Symptom.** A request for $2,000, and 700 ms later one for $5,000, named the same ID during a pause of 1.4 s. For 12 of 20 originals the first got `409`, and the second `200`.

**Cause.** The [check after a pause](paused-gateway-reorders.md) compared only claim IDs, so it took them for a repeat. An original did not wait for the other requests of the pause either.

**Fix.** The check compares bodies, and an original waits too. If two originals differ, every request of that history gets `503`. In the same run, all 20 pairs got `503` and took no effect, and equal pairs got `200`.

**Cost.** After a pause, a new claim waits up to 1 s. A repeat that is formatted differently then gets `503`.

**Test.** `TestPauseGuardCoversEveryKindOfSubmission` and `TestPauseRefusesConflictingOriginals` in `internal/gateway`.
