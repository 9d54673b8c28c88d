# A repeated call replaced a slow or cut denial with an approval

**Found by** an independent tester of model endpoints, a model (endpoints-11). The developer extended it to every failure that can depend on the sample.

**Symptom.** Denials took 30 s and were canceled at 25 s, although the expiry was 70 s. Two of five such claims were paid.

**Cause.** The default timeout ignored the expiry, and any repeated call drew a new sample.

**Fix.** The default timeout is at least the expiry, and [no approval replaces a lost sample](../lost-samples.md). A full window of late ballots no longer cancels a call or drops a vote.

**Second fix.** Any outage within about 30 s excused a lost denial, and SIGTERM dropped the open calls: a rolling restart of 7 real nodes paid 6 of 6 claims with slow denials.
An excuse now needs [a fault that can have caused the loss](../lost-sample-evidence.md), and a node finishes its calls before it stops. That entry proves that the rest has no fix without a cost.

**Third fix.** One replica's ballot decides a contest only beside another family's dissent, and the node can see that in its own ledger. It now looks when a repeated call approves, and abstains if there is one.
That applies after every failure that can hide a sample, excused or not, except a timeout. It also applies to the calls that a crash has interrupted, which `open-calls.log` lists. No vote or record changes.

Single runs of `disputecheck -resample-always -seed 5`, with 660 disputed and 2,640 undisputed claims on three or four shared cores:

| A repeated call yields to | Disputed and paid | Undisputed and queued |
|---|---|---|
| nothing (the earlier run) | 10 | 0 |
| dissent, after a crash | 7, of which one beside a kill | 0 |
| dissent or an abstention, after a crash or a failure | 1 | 24, of which the oracle rejects 14 |
| the same, but after a crash only to dissent (kept) | 0 | 25, all with faults in two families |

The last two rows differ by chance in the first column, so the kept rule can still pay about one such claim.

**What remains.** The other family's dissent is not counted yet when the repetition ends, or all dissenters lose their answers, or the lost call timed out in a hang that also met the fixed claim.
To count hangs would send a tenth of the claims of a provider's outage to a person, although such a request has rarely reached a model.

**Cost.** See the design entry. A crash or an outage now also sends those of its calls in flight to a person on which another family dissents, which is about a tenth by the recorded answers. A waiver releases them in bulk.
A busy node appends to `open-calls.log` four times a second.

**Test.** `TestCrashReplacesNoAnswerThatCouldJoinAnotherFamilysDissent`, `TestOutageReplacesNoAnswerThatCouldJoinAnotherFamilysDissent`, `TestForeignRivalIsFoundInTheTallyAndInTheRecord`, `TestFailureThatSelectsDenialsYieldsNoApproval`, `TestNearbyFaultThatCannotHaveCausedALossDoesNotExcuseIt`, `TestDrainVotesOnTheOpenCallsAndStartsNoOther`, `TestDefaultTimeoutOutlastsTheExpiry`, `TestReplyThatReplacesALostSampleMayOnlyDeny`, `TestSurplusBallotKeepsItsCallAndItsLostSample`; the mutant `approval-replaces-lost-sample`.
