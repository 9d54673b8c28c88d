# False holds added up the delays of single model outages

**Found by** an independent model tester with faulty replicas. It was a regression of [a fix](restart-resets-timers.md) that stopped all timers while five nodes held their ballots.

**Symptom.** Four liars withheld their ballots and always said that they held them. The honest models were down one at a time, for 5 s each.
In the tester's two runs, 94 and 93 of 160 claims took over 30 s, and up to 39.1 s. Without the false holds, the longest took 25.9 s. No outcome was wrong.

**Cause.** The liars and any one honest holder are five, so a claim was delayed by the sum of the honest holds instead of the longest one.

**Fix.** The earlier fix only had to keep a restarted holder from adopting the held time. A node now deducts that time from the ages that it reports, and no statement of a peer slows its own timers.
In one run of the same case, the longest wait was 25.7 s. The disputed claim beside a restarted or paused holder still aborts.

**Cost.** None was measured. Liars can still lower the age that a restarted node adopts, by the time for which an honest node held its ballots.

**Tests.** `TestHoldsOfPeersDoNotPostponeTheOwnExpiry`. `TestRestartedHolderAdoptsNoTimeInWhichMoreThanFReplicasHeld` replaces the test that required the stopped timers.
