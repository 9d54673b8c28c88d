# An acceptance of an earlier release kept empty nodes from copying a backup

**Found by** an independent model tester of the operator's tools. It was a regression of [the fix for void blocks](emptied-node-fetches-void-blocks.md).

**Symptom.** An earlier release had accepted several losses from one set of backups. After the upgrade, two of four nodes were restored from them, and two were empty.
The empty nodes stayed at 0 records, and `accept-loss` timed out until the operator copied a store. No record was lost.

**Cause.** That acceptance has no `skipped_generation_count`, so it seemed to inherit its predecessor instead of generation 0. The backups entered the last generation and
reported it, which forbade the fetch of an older one. Without a quorum they could certify no snapshot.

**Fix.** If the acceptance has no `state_digest`, as in every earlier release, a starting peer with exactly its records does not count as a holder of a later generation.

**What that left open.** If the backups of such an acceptance are restored beside a void one, empty nodes can copy the void log, as under the earlier release. Another independent model tester showed that in 3 of 3 runs.
`accept-loss` refuses that log, and the operator copies the right store. Without the fix this case passed and the first failed. An empty node cannot tell the two apart, because the acceptance lacks the count.

**Cost.** A development build's acceptance with a `state_digest` and without the count cannot be recognized, and still needs the copied store.

**Test.** `TestEmptyReplicasCopyABackupUnderTheAcceptanceOfAnEarlierRelease` in `internal/sim/clustersim`, and `TestEmptyReplicasIgnoreAVoidLogUnderTheAcceptanceOfAnEarlierRelease`.

## Closed in version 5

An empty node cannot tell the cases apart, but the holder of the backup can: its last signed checkpoint is of the inherited generation. A history report now has that `signed_generation`.
While starting peers have exactly the accepted records, an empty node copies only the generation that they name. A faulty peer can name a higher one, as it can with `log_generation`.
