# A rehearsal did not finish beside a cluster under load

**Found by** a model tester of the archive (archive-13).

**Symptom.** The bucket grew between `restore` and the start, so `diagnose` asked for another restore in every round.

**Cause.** The runbook had no way to give the nodes equal records, and did not name the flag that accepts fewer than the bucket has.

| Option | Verdict |
|---|---|
| No flag if the bucket is growing | That proves that a running cluster holds more, which is the reason to refuse. An acceptance that reached the original would halt it. |
| `restore --checkpoint` | The bucket deletes the snapshots that an older checkpoint needs, and the flag would still be required. |
| **Copy one node's store, and pass `--discard-archived-records`** | Chosen. `diagnose` names the flag for a rehearsal. |

**Test.** The tester's script with those two steps serves after its first round. Unchanged, it never passes the flag, and still fails.
`TestAcceptLossVoidsNoArchivedRecordWhileABucketIsUnreadable` covers the flag.
