# A repeated call replaced a slow or cut denial with an approval

**Found by** an independent tester of model endpoints, a model (endpoints-11). The developer extended it to every failure that can depend on the sample.

**Symptom.** Denials took 30 s and were canceled at 25 s, although the expiry was 70 s. Two of five such claims were paid.

**Cause.** The default timeout ignored the expiry, and any repeated call drew a new sample.

**Fix.** The default timeout is at least the expiry, and [no approval replaces a lost sample](../lost-samples.md). A full window of late ballots no longer cancels a call or drops a vote.

**Second fix.** Any outage within about 30 s excused a lost denial, and SIGTERM dropped the open calls: a rolling restart of 7 real nodes paid 6 of 6 claims with slow denials.
An excuse now needs [a fault that can have caused the loss](../lost-sample-evidence.md), and a node finishes its calls before it stops. That entry proves that the rest has no fix without a cost.

**Cost.** See the design entry, which also lists what stays open.

**Test.** `TestFailureThatSelectsDenialsYieldsNoApproval`, `TestNearbyFaultThatCannotHaveCausedALossDoesNotExcuseIt`, `TestDrainVotesOnTheOpenCallsAndStartsNoOther`, `TestDefaultTimeoutOutlastsTheExpiry`, `TestReplyThatReplacesALostSampleMayOnlyDeny`, `TestSurplusBallotKeepsItsCallAndItsLostSample`; the mutant `approval-replaces-lost-sample`.
