# A pair that blocked most claims with late ballots was never marked

**Found by** an independent model tester of payments (case payments-6).

**Symptom.** Two replicas that voted after the expiry blocked 60% of 600 claims, and the status marked nobody.

**Cause.** Late ballots reached only the detector that tolerates two thirds. The claims that await a ballot are the hard ones, so the other detectors would have marked an honest replica that returns from an outage.

**Fix.** Under rules version 6, calibration counts the tallies that close without a replica. Each late ballot is a sample for the detectors of blocking and of pairs, and stands for its share of that count, so the rate is per claim again.
In the case, the pair is marked after 132 blocked claims, against about 110 with timely ballots.

**Cost.** One more scoring for each late ballot.

**Tests.** `TestPairThatBlocksMostClaimsWithLateBallotsIsMarked`, and `TestLateContestsCountAgainstAllMissedClaims` for the honest replica.
