# A disputed claim is paid if its dissenters are stopped for too long

**Found by** independent model testers (the pause) and a model developer (the restart). **Open.**

**Symptom.** Nine replicas approve, and four would deny after 8 s. The claim is paid if the four pause for 20 s, or if they stop 7 s into their calls and restart 6 s later.
It aborts after a pause of 5 s or a restart of 2 s.

**Cause.** The timers of the nine end the attempt after 20 s. A restarted node repeats its model call, and gets no more time for it.

**Why no rule removes it.** Take three runs in which nine replicas approve and four send nothing until the decision.
In the first the four have crashed, in the second they are liars, and in the third they are honest dissenters that are paused or restarting.
The nine receive the same messages in all three, so they decide alike, and they must do so within 30 s.
If they abort or hold the claim, four crashed replicas or liars block every payment for good. If they commit, they also commit in the third run.
Accepting the denials afterwards would mean that money is owed while a ballot can still contest it, which was [the worse bug](bug-claim-paid-before-dissent.md).

**What a rule could change** is the length of the stop that it takes. A replica that returns before the expiry could ask for more time, but liars can announce a restart for every claim.
That is a longer expiry for all claims beside liars, and a burst of 2,000 beside four withholders already takes up to 26.8 s. It would gain about 3 s, and was not built.
A model call cannot be resumed after its connection has closed.

**Remedy.** An adjuster can overturn the commit. Its audit shows which ballots are missing.

**Test.** `TestDissentOfStoppedReplicasPreventsTheCommit` requires the abort after the short stops, and is expected to fail for the long ones.

## A stopped holder

An independent model tester had a claim paid although no dissenter's node stopped. Five models were down for 16 s, and one of those nodes, which approved, was dead for 10 s of them.
The other four denied 8 s after the outage. Without the stop, the claim aborted.

[Reported ages stop](bug-restart-resets-timers.md) only while five connected nodes hold their ballots. The eight others therefore ran on, and the restarted node adopted their age and gave the ninth report.
Counting unreachable peers as holders was rejected on paper: four liars would then stop the reported ages throughout a rolling restart, which would postpone every expiry again.
The argument above does not cover this case. A budget of held time for each attempt might fix it, and was not built.
`TestExpiryStaysStoppedWhileAHolderIsDown` is expected to fail.

## Unacknowledged shards

Another model tester had a claim paid while its three dissenters kept running. Four liars acknowledged none of their shards, and one honest approver paused for 20.5 s after its vote.

A vote is released only once nine nodes store its rationale, and the dissenters reached eight. To the others they look like liars that withhold their ballots, so waiting for them would break the 30 s.
Releasing the vote sooner would break the promise that an honest rationale survives the loss of four disks. That trade was not made.
The case `unacknowledged shards` of `TestDissentOfStoppedReplicasPreventsTheCommit` stalls the dissenters' dispersal, and is expected to fail.
