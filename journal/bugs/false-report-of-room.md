# Faulty replicas can report room and then support nothing

**Found by** a model's review of the design, and shown on real processes by an independent model tester of the guards against faulty replicas.

**Symptom.** Beside an honest replica with a small endpoint, 278 of 300 claims aborted instead of getting `429`. No payout was wrong.

**Cause.** Admission needs the room of any quorum, and a commit then needs the honest replica that had none.

**Fix.** Under rules version 4, the room of a replica covers only four undecided attempts while it is slow, or has supported none of the last three
agreements of a quorum. Those attempts let it clear its record. The rule applies only while a quorum of other replicas remains. Of the 300 claims, 11 and 0 then aborted in two runs;
with six agreements instead of three, 20 did.

**What that left.** Until those agreements, the reports equal those of a committee in which the replica without room is the liar, which must not stop admissions.
Claims that are admitted meanwhile can abort. A liar that supports one agreement in three keeps its room.

**Attempt** against that liar. Support lowered a replica's count by one instead of clearing it. A tally without an agreement raised the count of each replica that had room and was outside a group of more than f.
On four real nodes, 147 of 300 claims aborted with and without the change, in one run each. The likely cause is that the overloaded honest replica becomes slow. More than f rooms are then on trial, which turns the rule off.
The change was not kept.

No count can remove the bug. A liar can support every claim until a burst has been admitted on its room, and until then it equals an honest replica.
Only admission on the room of every replica prevents those aborts, and one liar could then refuse all claims.

**Cost.** Beside such replicas, the smallest of the other endpoints sets the rate, as beside dead ones.

**Rules version 5** drops the counts and the trial attempts. They could not bound the aborts, and they took the room of an honest replica that dissented three times. The aborts pay nothing
and use up no attempt, so the case is now a stated limit in `docs/reference/guarantees.md`. Against the plain liars above, that gives up the gain of version 4.

**Rules version 6** restores the counts and the trial attempts, because a replica that is outside three consecutive agreements is unlikely to support the next claim, whether it lies or has drifted.
On four real nodes, 1 of the 300 claims aborts instead of 276, and 216 get `429`. An honest replica regains its capacity with the next agreement that it supports.
A burst before those three agreements can still abort, by the argument above. A liar that casts no ballot is counted only at the expiry, so that covers the claims of 20 s.

**Test.** `TestCapacityOfAReplicaThatSupportsNoCommitCoversOnlyTrialAttempts`, `TestCapacityOfReplicasThatDoNotVoteDoesNotCount`, whose last check is expected to fail, `TestLiarsKeepTheLimitsWithinThoseOfHonestReplicas` and `TestDissentDoesNotReduceTheCapacityOfAReplica`.
