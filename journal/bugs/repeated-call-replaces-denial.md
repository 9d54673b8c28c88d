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
With the fourth fix, the same seed paid 3 and 2, on a busy machine, and queued 8 and 18 undisputed claims. The build before it, `aa35ed44`, paid 3 in a new run, so the 0 above was chance. In each, the endpoints of all dissenters failed on that claim. Without `-resample-always`, seed 6 paid none and queued none.

**Fourth fix.** Two model testers showed that a repeated call still approved beside a dissent that was already certified. With their scripts on seven real nodes, every disputed claim was paid before, and none is now.

| Case | Cause | Fix |
|---|---|---|
| A restart during an outage | Only memory recorded an excused failure, and a release of the ballot dropped it. | The record is kept by subject, and saved in `open-calls.log`. |
| A pause of the process | The cut counted as no loss at all. | It counts as a crash does. |
| A partition | The node searched a stale ledger. | The approval waits until the node orders again and has the records that a quorum reports. |
| An error with code 429 | It never counted as a loss, even beside a part of the reply. | That part makes it a cut. One that takes as long as the fastest answer, and at least 1 s, counts as a crash does. |

At first the approval waited inside its call, whose timeout then made it an abstention: a partition of 50 s with `max_concurrency` held 10 of 10 undisputed claims. It now waits after the call, and all 10 are paid.
A restart still turned an excused failure into an interruption, which does not yield to an abstention. `open-calls.log` now has a second entry for that cause (`TestRedrawAfterAFailureYieldsToAnAbstentionAfterARestart`).
A tester suspected, and a virtual clock confirmed, that the HTTP client sent the request again after a late `307` or `308`. One that takes 1 s or more is now a failed call.
The developer added the calls that are in flight at the onset of a hang: a timeout counts as a crash does if the endpoint gave any answer after that call's start. Only a virtual clock has run this.

**What remains.** The other family's dissent is not counted yet when the repetition ends, or all dissenters lose their answers, or the lost call started after the endpoint's last answer and timed out in a hang that also met the fixed claim.
An idle node's only call is such a one. After a restart, a repeated call yields to a dissent, but no longer to an abstention.
To count those timeouts would send a tenth of the claims of a provider's outage to a person, although such a request has rarely reached a model.

A later run of 4 minutes, on two overloaded cores with a p99 of 43 s, paid 4 of 528 disputed claims and queued 14 of 2,112 undisputed ones. In each of the four, every dissenter had lost its answer. No earlier build ran under that load.

**Cost.** See the design entry. A crash, a pause, an outage or a slow `429` now also sends those of its calls in flight to a person on which another family dissents, which is about a tenth by the recorded answers. A waiver releases them in bulk.
If every provider rejects 10% of its calls with `429` after 1.2 s, 38 of 76 claims with one dissenting replica go to a person, and none did before. Unanimous claims are paid.
A busy node appends to `open-calls.log` four times a second.

**Test.** `redraw_test.go` in `internal/node/voter`, `TestPartitionedReplicaHasNoCurrentLedgerUntilItHasCaughtUp`, `TestErrorBesideAPartOfTheReplyReportsThatPart`, `TestClientFollowsNoLateRedirectThatRepeatsTheRequest`, `TestCrashReplacesNoAnswerThatCouldJoinAnotherFamilysDissent`, `TestOutageReplacesNoAnswerThatCouldJoinAnotherFamilysDissent`, `TestForeignRivalIsFoundInTheTallyAndInTheRecord`, `TestFailureThatSelectsDenialsYieldsNoApproval`, `TestNearbyFaultThatCannotHaveCausedALossDoesNotExcuseIt`, `TestDrainVotesOnTheOpenCallsAndStartsNoOther`, `TestDefaultTimeoutOutlastsTheExpiry`, `TestReplyThatReplacesALostSampleMayOnlyDeny`, `TestSurplusBallotKeepsItsCallAndItsLostSample`; the mutant `approval-replaces-lost-sample`.
