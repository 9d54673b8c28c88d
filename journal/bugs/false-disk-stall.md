# A paused node reported a stalled disk

**Found by** independent model testers, in the logs of runs with paused processes.

**Symptom.** After `SIGCONT` a node logged `the disk is stalled`, advised replacing the disk, and failed `/readyz` for 3 s.

**Cause.** The duration of an operation that was in progress included the pause.

**Fix.** An operation is stalled only if two checks, 1 to 3 s apart, find it pending. The first check now applies from 1 s, so a real stall still shows after 3 to 5 s.

**Cost.** None.

**Test.** `TestOnlyAnOperationThatOutlastsAPauseOfTheProcessIsStalled`.
