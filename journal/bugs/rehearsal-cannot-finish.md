# A rehearsal did not finish beside a cluster under load

**Found by** a model tester of the archive (archive-13).

**Symptom.** The bucket grew between `restore` and the start, so `diagnose` asked for another restore in every round.

**Cause.** The runbook had no way to give the nodes equal records, and nothing told `accept-loss` that the original lives on.

| Option | Verdict |
|---|---|
| No flag if the bucket is growing | That proves that a running cluster holds more, which is the reason to refuse. An acceptance that reached the original would halt it. |
| `restore --checkpoint` | The bucket deletes the snapshots that an older checkpoint needs, and the flag would still be required. |
| Pass `--discard-archived-records` | It works, and teaches operators the flag that voids payments. |
| **[Mark the copy](rehearsal-bucket-halts-the-original.md)** | Chosen. Its acceptance is invalid for the original, so it skips the archive check. `diagnose` has the nodes share one store if they differ. |

**Test.** `TestOriginalRejectsTheAcceptanceAndTheBucketOfAMarkedRehearsal`. The tester's script passes with the mark and the steps of `diagnose`. Unchanged, it has no mark, and is still refused.
