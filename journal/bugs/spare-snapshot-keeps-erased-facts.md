# `archive verify` counted a claim as erased while a snapshot had its facts

**Found by** a model tester of the operator's tools.

**Symptom.** The declared facts of a claim that was open at the snapshot before its erasure stayed readable in the bucket, and `archive verify` counted it as erased.

**Cause.** The archiver keeps a spare snapshot until the next one, which an idle cluster takes after about 20 minutes. The check looked only at the evidence.

**Fix.** If a record is erased, the check reads the open claims of the snapshots. It counts a history with declared facts there apart, as an incomplete erasure.

| Option | Why not |
|---|---|
| Delete the spare at an erasure | After an accepted loss a restore needs a snapshot, so one corrupt object would prevent it. The nodes' blocks keep the same claim for longer anyway. |
| Store the newest snapshot twice | Archivers of version 5 would never delete that copy. |

**Test.** `TestVerifyCountsNoClaimAsErasedWhileASnapshotHasItsFacts`.
