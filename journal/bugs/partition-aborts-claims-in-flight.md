# A network outage that also cut off the models aborted every claim in flight

**Found by** an independent model tester that checked a history of requests.

**Symptom.** Nodes lost their peers and their endpoints for 6 s or more. Their abstentions were ordered afterwards, although either fault alone did no harm.

**Cause.** A ballot was held only while ordered reports showed no quorum of models, and nothing is ordered in a partition. The timeout of a call kept running too.

**Fix.** While no round has started for 2.5 s, neither a hold nor the timeout of a call advances.

**Cost.** None.

**Test.** `TestBallotOutlastsAPartitionThatAlsoCutsOffTheModel`.
