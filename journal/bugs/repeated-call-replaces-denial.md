# A repeated call replaced a slow or cut denial with an approval

**Found by** an independent tester of model endpoints, a model (endpoints-11). The developer extended it to every failure that can depend on the sample.

**Symptom.** Denials took 30 s and were canceled at 25 s, although the expiry was 70 s. Two of five such claims were paid.

**Cause.** The default timeout ignored the expiry, and any repeated call drew a new sample.

**Fix.** The default timeout is at least the expiry, and [no approval replaces a lost sample](../lost-samples.md). A full window of late ballots no longer cancels a call or drops a vote.

**Cost.** See the design entry, which also lists what stays open.

**Test.** `TestFailureThatSelectsDenialsYieldsNoApproval`, `TestDefaultTimeoutOutlastsTheExpiry`, `TestReplyThatReplacesALostSampleMayOnlyDeny`, `TestSurplusBallotKeepsItsCallAndItsLostSample`; the mutant `approval-replaces-lost-sample`.
