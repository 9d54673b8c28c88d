# A disputed claim is paid if its dissenters are stopped for too long

**Found by** independent model testers (the pause) and a model developer (the restart). **Fixed by rules version 5.** Under one deadline, no rule removes it while claims are paid beside four faulty replicas. One that would tolerate a restart of about 3 s more is untried. The cases under the next two headings are fixed.

**Symptom.** Nine replicas approve, and four would deny after 8 s. The claim is paid if the four pause for 20 s, or if they stop 7 s into their calls and restart 6 s later.
It aborts after a pause of 5 s or a restart of 2 s.

**Cause.** The timers of the nine end the attempt after 20 s. A restarted node repeats its model call, and gets no more time for it.

**Why no rule removes it.** Take three runs in which nine replicas approve and four send nothing until the decision.
In the first the four have crashed, in the second they are liars, and in the third they are honest dissenters that are paused or restarting.
The nine receive the same messages in all three, so they decide alike, and they must do so within 30 s.
If they abort or hold the claim, four crashed replicas or liars block every payment for good. The promises allow those aborts, but the service would tolerate no such fault. If they commit, they also commit in the third run.
Accepting the denials afterwards would mean that money is owed while a ballot can still contest it, which was [the worse bug](claim-paid-before-dissent.md).

**What a rule could change** is the length of the stop that it takes. A replica that returns before the expiry could ask for more time, but liars can announce a restart for every claim.
That is a longer expiry for all claims beside liars, and a burst of 2,000 beside four withholders already takes up to 26.8 s. It would gain about 3 s, and was not built.
A model call cannot be resumed after its connection has closed.

A node that returns after the expiry adopts an expired age, and may give the ninth report before its own ballot. It counts as crashed, and a new call for it could end after the 30 s.

**Remedy.** An adjuster can overturn the commit. Its audit shows which ballots are missing.

## A stopped holder

An independent model tester had a claim paid although no dissenter's node stopped. Five models were down for 16 s, and one of those nodes, which approved, was dead for 10 s of them.
The other four denied 8 s after the outage. Without the stop, the claim aborted.

[Reported ages stopped](restart-resets-timers.md) only while five connected nodes held their ballots. The eight others therefore ran on, and the restarted node adopted their age and gave the ninth report.

**Fix.** A peer's last statement about its hold counts until it makes another, it is absent, or no tally is open. On 13 real nodes the claim was paid after 22.3 s.
It now aborts after 25.1 s with a stop, and after 24.8 s with a pause.

**Cost.** Beside four liars, a node that stops during its own hold can return with a whole expiry ahead of it. That was not measured.

**Tests.** `TestExpiryStaysStoppedWhileAHolderIsDown` and `TestHoldOfAnAbsentPeerLowersNoReportedAge`.

## Unacknowledged shards

Another model tester had a claim paid while its three dissenters kept running. Four liars acknowledged none of their shards, and one honest approver paused for 20.5 s after its vote.

A vote was released only once nine nodes stored its rationale, and the dissenters reached eight. To the others they look like liars that withhold their ballots, so waiting for them would break the 30 s.

**Fix.** Once five peers report seven eighths of the expiry, a node casts such a vote if five answers differ from it. It can then support no semantic commit.
The vote names its rationale if five holders have acknowledged it, and the delivery of the other shards continues. Liars gain nothing, because they could always omit a rationale.
A first version never named the rationale, so the audit lacked it although eight nodes held its shards.

On 13 real nodes the claim now aborts, with a paused and with a killed approver. Its audit verifies and has the three rationales.

**Cost.** It narrows the promise that four lost disks lose no rationale of a released vote. That holds for such a dissent only once nine nodes have its shards.
With fewer than five acknowledgements the vote has no rationale for good, and can still support a verdict commit.

**A regression.** An independent model tester showed that a partition of 6 s near the expiry released dissents without their rationales, although the timers had stopped.
Such a vote now also needs 3 s of uninterrupted rounds after it became overdue. A dissent with fewer than five shards can therefore still miss the expiry, if its reply or the end of an interruption comes in the last 4 s.
`TestPartitionReleasesNoFallbackVoteWithoutARationale` shows it. On 13 real nodes, 7 of 7 runs lost rationales before, and 0 of 16 now.
Denials that come after 18.5 s, and wait for the end of that partition, race with the expiry. Such a claim was paid in 2 of those 16 runs, in 3 of 27 without any release, and in none of the 7.

**A second case.** A model developer found that the reported ages omit the time for which five peers hold their ballots, while the timers include it. With one dissenter's model down for 7 s and four liars that claimed holds,
the release came too late, and 13 real nodes paid the claim. The release now adds that time, and the claim aborts. `TestHoldsOfPeersDoNotDelayAFallbackVote` shows it.

**Tests.** `TestDissentWithUnacknowledgedShardsPreventsTheCommit`, `TestFallbackVoteIsReleasedOnlyAsADissentNearTheExpiry`, `TestSupersededDispersalEndsOnceItsRationaleIsRebuildable` and `TestEarlyLocatorNamesARetrievableReplyWhoseShardsAreStillDelivered`.

## A partition just before the expiry

Four denials arrive after 19 s, during a partition that stops ordering. The timers run for 2 s into it, so the reports of the expiry are due when it heals, while the denials still need the acknowledgements of their shards.
Releasing the denials at once prevented the payment and [lost their rationales](#unacknowledged-shards). Such answers miss the answer window by over 10 s.

## Fixed by rules version 5

A commit that missing ballots could dispute is not owed until they arrive or are waived, so [no ballot has a deadline](../finalization.md) of seconds. The argument above assumed that the payment shares the deadline of the decision. Fallback votes are gone.

`TestDissentOfSilencedReplicasPreventsThePayment` restarts, wipes, pauses or cuts off four dissenters, or withholds the acknowledgements of their shards, for 6 s and for two minutes.
No disputed claim is owed, and every other one is in the end. `TestPartitionJustBeforeTheExpiryKeepsTheDissent` passes too.
