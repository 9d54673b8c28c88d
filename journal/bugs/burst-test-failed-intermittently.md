# The test of a burst on a slow machine failed now and then

**Found by** the project's own test runs ([overload-control](../overload-control.md)).

**Symptom.** It had failed about once in 100 runs. Without racing calls, one of 2,380 claims expired in 8 of 12 runs.

**Cause.** A slow reply queued behind the votes on later claims. Whether that also caused the earlier failures is unknown, because no seed reproduces them.

**Fix.** Dispersals start [in the order of their due times](hedging-hides-dissent.md). The unchanged test then passed 145 of 145 runs on busy cores.

**Cost.** None measured.

**Test.** `TestOverloadByABurstDisplacesOnlyLaterClaimsOnASlowMachine`.
