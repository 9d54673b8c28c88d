# Which buckets a restore must read

## The problem

`accept-loss` cannot be undone, and it went ahead whenever no bucket objected. Testers of `61b2c117` voided paid claims in three ways:

| Trigger | Why nothing objected |
|---|---|
| The node backups predate `set-archive` (archive-2, membership-1) | `restore` and the nodes took the URLs from the backup, and the dropped bucket was readable and consistent. 100 of 120 paid claims were lost. |
| A second loss before `take-over` (archive-16) | The nodes looked only for the current generation, which the bucket did not have yet. |
| An unmounted directory (archive-17) | "Not found" counted as an empty bucket. |

A fourth turned up in a test of the fix. With every disk and directory lost and the bucket unmounted, the nodes did not even halt: they served an empty log.

## The design

**A log may be kept only if every bucket that it names has just been read, and none holds more.** A bucket that holds more sends the operator to `restore`, whose longer log may name
further buckets. The check thus needs no history: it is the last step of an induction that `restore` runs.

- `archive.FindPublishedView` is the one reader. It returns the newest checkpoint of any generation. A missing directory, a missing manifest or a lost checkpoint is an error.
- `ledger.FollowArchiveURLs` applies `set_archive` records. `restore.FindBuckets` repeats it until the newest log stays the same, and a halted node applies it to its staged records.
  The buckets of `witness.json` count too, but only if that file is beyond the log. A deleted bucket in an old backup thus blocks nothing.
- A halted node reads the buckets at each request of `diagnose` or `accept-loss`, and reports each one. `lossacceptance.Assessment` gives both commands the same verdict and text.
  It takes the (f+1)-th smallest size among the readers, so f liars cannot hide records, and with 2f+1 readers they cannot invent any. The old rule took the (f+1)-th largest, which f liars beside unreadable honest nodes could lower.
  The larger of the two now applies: [the smallest alone](bugs/outdated-readers-hide-archived-records.md) let outdated readers hide records.
- The cold start counts an unread bucket as an absent party. That matters only when more than f disks are restored, so no ordinary start depends on a bucket.
- `--lost-bucket URL` gives up one bucket, and the rest is still checked. Before, the only way past a lost bucket was `--discard-archived-records`, which checks nothing.

### A move that the dropped bucket never learned of

If A is unreachable while the archive moves to B, and returns later, nothing in A or in an old backup names B.

| Option | Verdict |
|---|---|
| B releases no payment until A has the `set_archive` record | It is safe by construction, and stops payments exactly when an operator replaces a dead bucket. Rejected. |
| The archiver writes a pointer into dropped buckets | A rehearsal drops the real bucket, and must not write it. Rejected. |
| Clients keep the URLs, and tell the nodes | A client key could make the nodes send signed requests anywhere. With a certificate for each URL it is safe, but misses an outdated copy of the right bucket. Rejected. |
| Refuse if many certified records are missing | Any threshold is wrong for some load, and a bucket's outage makes the gap large without any payment. The count is only printed. |
| **The gateway saves how far its feed has read** | Chosen. It is one number, it also reveals a bucket that was rolled back, and a liar can only cause a refusal. |

The gateway saves that size before it returns a page, as the name of an empty file in `checkpoints-N/`, and shows it to the nodes with its checkpoint.
If every directory comes from before such a move, [the archiver's later attempts and the payer's cursor](bugs/dropped-bucket-misses-the-move.md) remain. The runbook also asks for a backup after `set-archive`.

Reading the buckets in the admin's process was rejected too: an admin need not have credentials or the mount, and the nodes must read them anyway.

## Costs

- One file creation and one directory sync for each step of the archived size, on the path of a payments page. That is at most a few a second.
- `restore` reads the snapshot and the records after it twice.
- After more than f restored disks, an unreadable or never written bucket halts the nodes even if one disk has survived. `accept-loss --lost-bucket` then keeps all records.
- A bucket whose URL has changed needs `--lost-bucket` with the old URL.
- Added wire fields. Nodes still fill the two old fields for an admin of `61b2c117`, and the new admin reads those from old nodes.

## Tests

`moved_archive_test.go` in `internal/node/restore`, `TestArchiveCheckNeedsMoreThanFReaders`, `TestMissingDirectoryIsNoEmptyBucket`, and `scripts/check-total-loss.sh`.

## 20 losses of all disks on real processes

`scripts/with-s3-server.sh scripts/check-total-loss.sh QUORATE` ran once in full, at da23a4e2, as the user `nobody`. It had 13 nodes with simulated models, a gateway, an archiver and SeaweedFS on 4 cores,
which other tests shared for the first half. 16 claims were in flight throughout. Ten losses also replaced the node directories by the backup of their first start. Five of those followed a move of the archive,
so the last restore went through six buckets. No `restore`, `accept-loss` or `take-over` had a flag.

| | Result |
|---|---|
| Shown payments | All 8,551 up to the last loss were unchanged, none was paid twice, and the payer's one cursor stayed valid. |
| From the kill to the next payment | 22 to 44 s, of which `take-over` waits 10 |
| Records known to be void | 0 to 22 in each loss |
| `export --claims` and `verify --complete` | They passed after each loss, and on all 30,654 records at the end. |
| `retry` | It passed after each loss, submitted 1824 attempts, and at the end skipped 722 aborts whose claims were lost. |
| `archive verify --allow-lost` | It passed: 10,235 claims are intact and 4,110 lost. Each loss takes the last 10 s, and the losses were close together. |

The export lacked 4,109 claims, one fewer than the bucket lists as lost. That difference was not traced.
An earlier run, with older code and 40 claims in flight, was stopped after 5 passing losses. The script was not run on `61b2c117`; the testers' scripts show those failures.
