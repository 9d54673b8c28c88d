# A record time in the future stopped the release timeout

**Found by** reading, and shown by an independent model tester (case leads-16).

**Symptom.** After all nodes had run once with clocks six hours ahead, a waiting commit was not released until the clocks caught up.

**Cause.** The timeout counted the steps of the record time, which never moves back.

**Fix.** Under rules version 6, each replica sums the steps of its own clock while the record time stands still. Beyond 8 s, the fifth highest sum advances the timeout. The step that ends such a stall is at most 4 s, so no time counts twice.

**Tried.** Counting only the replicas' own steps, all the time, is one mechanism instead of two. It released a commit shortly before its records showed the timeout, which the simulation's payment check rejected. An unclamped fifth highest clock was rejected on paper: liars can swing it between two honest clocks and gain 4 s at each swing.

**Cost.** While the record time is in the future, the records cannot show that a timeout has passed.

**Tests.** `TestReleaseTimeoutRunsWhileTheRecordTimeIsInTheFuture` and `TestFaultyClocksDoNotShortenTheReleaseTimeout`.
