# The shorter side of a fork forgot the fork at a restart

CI found it: `TestDiagnoseLeadsThroughTheRepairOfAFork` failed, and then in 4 of 24 runs on five busy cores. Three nodes halted beside one node of a longer side.
After a `SIGKILL` and the runbook's removal of that node's store, they became ready without an accepted loss, and `diagnose` named no fork.

## Cause

1. A node recognizes a longer checkpoint as a conflict only once it has executed as many records or commits. Since [the sides cannot mix](fork-sides-mix.md),
   the shorter side never does, and one refuting peer may be faulty. So it reported only missing records. The test passed
   whenever the longer side's backup had lost its newest note, and showed an earlier one of equal size.
2. The note that halted the node was in the block log, which only a signed block or a sync of the store makes durable. A starting node signs none.

## Fix

1. A node whose log contradicts a shorter certified one adds `fork_proof` to its history reports: its record at the last index of that log, with the Merkle proof in its
   largest certified checkpoint. The receiver verifies it against that checkpoint, compares the prefix's root with its own, and stores a conflict. A faulty peer cannot forge it.
   The receiver repeats the proof. Without that, an emptied node that copied its log halted 5 s late, and `diagnose` meanwhile gave other advice (12 of 36 runs).
2. A node syncs once when it halts for missing records.

Only halted nodes send the field, and earlier releases skip it. A proof above 256 KiB is omitted, and the shorter side then halts for missing records, as before.

## Tests

`TestShorterSideOfAForkKeepsTheEvidenceOfOneLongerPeer` and `TestHaltForMissingRecordsOutlastsAPowerLoss` fail without their fixes.
`TestForkProofHaltsNoLaggingReplica` covers a faulty sender. The test that found the bug is unchanged.
