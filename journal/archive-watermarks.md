# Watermarks that rest on proof

Two numbers let irreversible steps proceed: the archived size releases payments, and the verified prefix lets nodes delete evidence. Testers of `61b2c117` showed that each stated more than anybody had checked.
A checkpoint stood for the records below it, a dead node's report for a current one, a gap for verified entries, a URL for a copy, and a cursor for a full bucket.
This entry replaces the paragraphs on the report and on open commits in [archive-restore](archive-restore.md#eviction).

No replicated rule changed. The wire has three new members and one call, and a bucket has two new objects.

## Payments

A node counts a checkpoint only if `backfill.json` has no gap, or if an earlier generation in the same bucket covers the gap. Without that exception, payments would wait for a copy of the whole log after every restore:
46 hours at 11 billion records, by the backfill's limit of 65,536 a second. The node trusts the archiver's order of writes, and does not read the records: no start could read 11 TB. The archiver's scrub reads them.

A page may be `complete` only if it covers what any gateway has shown.

| Option | Why not |
|---|---|
| Clear a report when its stream ends, and keep the largest size | It fixes one gateway. Another, or a restarted one, knows no earlier size. |
| Show at f+1 reports, and refuse below the (f+1)-th highest baseline, as the review proposed | f liars and one honest node can show a record. No reader can tell that one honest node from a liar, so it cannot bound what was shown. |
| Use only streamed reports | They are 200 ms old, and any age after a pause of the gateway. |
| **Show at n-f reports, and ask a quorum at each read** | Chosen. |

Each node answers with its size, and with the largest size that it may ever have reported. Two quorums share an honest node, so the largest such value in any quorum bounds the shown records.
The reader takes the lowest bound among the replies, waits up to 2 s for the archived size to reach it, and otherwise answers 503. Liars can move neither number.

It costs one round trip to a quorum for each page. Nine nodes instead of five must read a bucket, and five restarts instead of nine cause a 503 while the archiver is behind.
A node of `61b2c117` cannot be asked, so its streamed report counts. The guarantee holds once all nodes and gateways are upgraded. A cluster without an archive is unchanged.

## Eviction

A report is now a range of record indexes, with a digest of the generation and of the buckets' IDs. The `Verifier` states the invariants. A node deletes a record's evidence once both hold:

1. It has read the record back itself, or f+1 peers' ranges in the same buckets cover it.
2. f+1 voters have reached that index.

| Option | Why not |
|---|---|
| Keep a prefix of audit log entries, and read a gap's records before passing it | A gap names no records. A node that has evicted or given up a prefix would still vouch for it, also in a new bucket. |
| Every node reads everything | It costs 13 reads for each record and bucket instead of 5. |
| Store the prefix on disk | It saves reading one eviction's margin after a restart, and needs a format. |
| **Ranges of records, with the node's own read as the fallback** | Chosen. |

Every node has all records, so a gap is no special case. A node that lacks a record's entries holds at most shards of it. It passes the record once the buckets have it or list it as lost, or once f+1 peers have passed it, and its range restarts there.
A sole holder therefore finds no cover, reads the bucket itself, and keeps its copy. The first f+1 voters read in a healthy cluster, as before, and the others adopt their ranges.

A prefix is void once the generation, the URLs or the length of the node's gaps change. Each pass also reads the IDs and the recent cursors, and withdraws the report if it cannot, or if a bucket has returned to an earlier state.
A bucket that is destroyed within the minute after a pass can still precede an eviction. The second copy exists for that.

**The f+1 readers now [rotate by pack](read-back.md),** and a report is a set of ranges.

### Bucket IDs

The archiver writes `identity.json` wherever it is missing, so buckets of `61b2c117` need no operator.

| Option | Why not |
|---|---|
| An ID that never changes | `aws s3 sync` and `cp -a` copy it, and two real buckets would count as one for ever. |
| A marker for each URL | Restoring one bucket from the other copies both markers. |
| **Replace a shared ID once** | Chosen. An alias follows the replacement, and a copy does not. |

A node reads the first bucket, the second and the first again, so a replacement between its reads cannot pass for two buckets.

### What stops it

| Cause | Before | Now |
|---|---|---|
| A queued commit or an abort lacks a ballot | stopped for good | passes; the ballot may follow the eviction |
| A payment waits for a ballot | stopped | stops until the ballot, a waiver or the release timeout |
| A copy is damaged or incomplete | stopped until the scrub's next cycle, or for good | nodes report the record, and the archiver repairs its pack first |
| A silent holder could complete a rationale | passed, and lost it | stops until that holder answers, or is replaced or removed |

A ballot after the eviction takes its claim from the bucket. Nodes add it to the archived bundle until the archiver has copied it, and its `late_ballots` record is read back like a decision.
A vote from [just before a long partition](bugs/stale-segment-loses-rationale.md) is made again with a new segment. Waiting commits still stop the prefix, so that a payment needs no bucket.

Keeping the entries of open commits as exceptions was rejected: an entry is a whole block, so a few percent of queued claims would keep nearly all of them.

The last row trades a loss for [a stop that a faulty replica can cause](bugs/silent-holder-stops-eviction.md).

## Dropping a bucket

`set-archive` and `apply` read the kept bucket back and compare it with the dropped one. The dropped one must also have every `set_archive` record, which a restore from an old backup follows.

The first version accepted a loss that both buckets listed. The rerun of the unmounted directory then still lost 20 of 20 claims, because the archiver had refilled the empty mount point with lost slots. A listed loss now needs `--allow-lost`.
That rerun had passed at first only because the check for a second copy refused earlier.

The command reads the whole archive, so it takes as long as `archive verify`, and a proposal reads it twice.
