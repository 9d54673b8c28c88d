# A gateway pause let the later of two different requests for one claim ID win (partly open)

**Found by** an independent model tester of the gateway's fixes.

**Symptom.** A request for $2,000, and 700 ms later one for $5,000, named the same ID during a pause of 1.4 s. The first got `409`, and the second
`200`.

**Cause.** The [check after a pause](bug-paused-gateway-reorders.md) compared only claim IDs, so it took them for a repeat.

**Fix.** It also compares the bodies of amendments and resolutions. Two different originals can still swap, because an original does not wait for the
other requests of the pause. Both responses are then true. Letting it wait is untried.

**Cost.** A repeat that is formatted differently gets `503` during a pause.

**Test.** `TestPauseGuardCoversEveryKindOfSubmission`. Expected to fail: `TestPauseRefusesConflictingOriginals`.
