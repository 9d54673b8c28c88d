# A commit of version 5 kept waiting although no ballot could release it

**Found by** the cluster simulation, in 7 of 6,200 fresh seeds.

**Symptom.** After `activate-rules 6`, a commit with an abstention and a denial in two families kept the hold `awaiting_ballots`. It reached the queue only with its missing ballot, a waiver or the release timeout. Nothing was paid wrongly.

**Cause.** The active rules judge a waiting commit, but the activation scheduled no review. An attempt that was in flight at the activation had the same defect, which the simulation's check tolerated.

**Fix.** The activation of version 6 starts the review cursor, and so does a later waiting commit of version 5. The cursor is replicated, and reviews a bounded number of commits in each commit of consensus. The check has lost its exception.

**Cost.** One review of each open commit, as after a waiver.

**Tests.** `TestActivationQueuesTheCommitsThatNoBallotCanRelease` and `TestSeedsOfEarlierFailuresPass`.
