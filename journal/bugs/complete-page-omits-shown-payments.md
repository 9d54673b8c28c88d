# A complete page omitted payments that the feed had shown

**Symptom.** Between `accept-loss` and `archiver take-over`, `GET /v1/payments` without a cursor returned an empty page with `complete: true`, although it had shown 618 payments.

**Cause.** The payments end at the size that the nodes have read from a bucket. A node discards that reading at its start, in a new generation and when the bucket changes, and then reported a smaller size as a fact.
It was 0 before a takeover and while the bucket was unreadable after a restart of all nodes. It was any prefix while a replacement bucket filled, or while only the slower of two buckets was readable.

An empty page made no payer transfer anything, but marked every paid ID for review. A prefix is worse: it can end between two totals of one history.
A payer that had started again without its cursor would recover the difference and pay it again later, unless it compared the records' age, as the reference payer does. Reports never used the archived size.

| Option | Why not |
|---|---|
| `complete` only at the certified size | An archiver that is always over 2 s behind would stop all payments. |
| Show the prefix that the acceptance keeps | It covers one case of three, and a rehearsal copy would release payments. |
| `complete: false` at size 0 | It misses the prefix, and `quorate payments` would still succeed with no output. |
| **Report 0 until the bucket has every earlier record, and fail the read at 0** | Chosen. |

**Fix.** After each of the three events, a node reports 0 until a bucket holds the whole log that the node had then. A read that leaves certified records unread at size 0 waits 2 s, and then gets 503 with the repair.

**Limits.** The 503 also occurs after a restart of most nodes while the archiver is stopped and behind. While between 1 and f honest nodes have left 0, faulty nodes can still make the client use a smaller size. They cannot raise it.

**Tests.** `TestShownPaymentsAreNeverOmittedFromACompletePage`, `TestArchivedSizeIsZeroUntilItCoversEveryRecordThatMayHaveBeenReleased` and `TestPaymentsFailWhileTheNodesReportNoArchivedRecord`.
