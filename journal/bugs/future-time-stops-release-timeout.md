# A record time in the future stopped the release timeout

**Found by** reading, and shown by an independent model tester (case leads-16).

**Symptom.** After all nodes had run once with clocks six hours ahead, a waiting commit was not released until the clocks caught up.

**Cause.** The timeout counted the steps of the record time, which never moves back.

**Fix.** Under rules version 6, each replica has a running time: the sum of the steps between its own reports, each at most 5 s. The timeout follows the fifth highest, which an honest replica has really run for.
Two simpler designs were rejected on paper. Liars can swing an unclamped fifth highest clock between two honest ones and gain 5 s at each swing. Lifting a lagging replica fully to the committee's time lets delayed reports ratchet it forward, so it is lifted only to 30 s below.

**Cost.** A timeout can take up to 30 s longer if the replicas that have run the longest stop, and once at the activation.

**Tests.** `TestReleaseTimeoutRunsWhileTheRecordTimeIsInTheFuture` and `TestFaultyClocksNeitherShortenNorStopTheReleaseTimeout`.
