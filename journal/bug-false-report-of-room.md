# Open: faulty replicas can report room and then support nothing

**Found by** a model's review of the design, and shown on real processes by an independent model tester of the guards against faulty replicas.

**Symptom.** Beside an honest replica with a small endpoint, 278 of 300 claims aborted instead of getting `429`. No payout was wrong.

**Cause.** Admission needs the room of any quorum, and a commit then needs the honest replica that had none.

**Fix.** None yet. The reports equal those of a committee in which the replica without room is the liar, which must not stop admissions. Ignoring the
room of replicas that miss expiries was rejected by reasoning: the overloaded honest replica misses them too, and with no further admission neither
could clear its record. A probe claim at a time might work, and has not been built.

**Cost.** Not applicable.

**Test.** `TestRoomOfReplicasThatDoNotVoteDoesNotCount` in `internal/core/ledger` is expected to fail.
