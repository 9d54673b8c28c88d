# The archive's format and its archiver

## Problem

Every node kept 27 KB of every claim for ever, and a restore from node backups that were 30 s old lost paid decisions. The archive has to take
750 claims a second, each with 13 rationales of 20 KB, in at most 120 KB a claim. It must let one history be erased, and trust no node.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Unit of evidence | One encrypted extent for each record, in parts of up to 256 | The audit log and the shards as they are. Their blocks and segments mix histories, so an erasure would rewrite them. |
| Where keys live | In the mutable index of 256 records. An erasure rewrites one index for each record of the history. | One key object for each history: 750 further PUTs a second, and a GET more for each read. |
| Late ballots | Further extents in the decision's slot | Evidence under the late record, which a reader cannot find from the decision. |
| Completeness | f+1 nodes agree on the masks of a closed tally | Trusting a bundle that verifies. No certificate covers a late vote, so a liar can omit it. |
| Reading rationales | Whole compressed segments, and a cache of their other replies | `GetRationale`, which asks nine holders and decodes a segment for each vote. Not measured. |
| Who tells the feed | Each node reads the checkpoint, and a client takes the (f+1)-th highest size | Gateways that read the bucket, which would put its credentials and an S3 library into every client. |
| Log generations | Evidence is shared, and a slot names its record's hash | A copy for each generation, which evicted claims rule out. |
| Several archivers | Conditional writes, and whoever loses one becomes the standby | Both always active. On SeaweedFS 4.18, eight writers of one key exceeded a timeout of 10 s. |

Four cursors run one idempotent function, which compares a slot with what the nodes report: `recent`, `complete` (also the backfill), `retention` and the scrub.
A single cursor that waits for closed tallies would put every claim behind the slowest ballot.

## Compression

One pack of simulated claims, each 269 KB of which 7.5 KB are the claim and the votes:

| Codec | KB a claim | CPU ms |
|---|---|---|
| zstd fastest | 126.5 | 1.3 |
| zstd default | 118.5 | 2.1 |
| DEFLATE 5 | 119.6 | 2.5 |
| The rationales' word dictionary | 100.1 | 0.4 |

The first build used zstd fastest and took 128.6 KB with its records. With the dictionary it takes 105 KB. The sample has one claim for each history, because 13 replies
to one claim share its names, and no erasure changes a dictionary. Simulated text has few repeated phrases, so the archiver tests each dictionary against zstd on a further claim.
No real model's replies were measured.

## Throughput

All runs had 13 nodes, the load and the archiver on four vCPUs, with the data in memory. Other work kept the machine's load average between 30 and 145 on 32 vCPUs.
A live run at 750 claims a second did not fit, so the archiver drained a backlog of about 15,000 records from otherwise idle nodes:

| Build | Records a second | Archiver, ms each | Nodes, ms each | Memory |
|---|---|---|---|---|
| 16 packs at once, 64 claims of each at a time, a cache of 768 MiB | 402 | 5.0 | 4.0 | 4.2 GB |
| A sliding window of 12 whole packs, a cache of 1 GiB that admits no used reply; three runs | 826 to 920 | 2.3 to 2.6 | 1.3 to 1.4 | 2.9 to 3.1 GB |
| The window adapts from 1 to 12; three runs on 15,779 records | 846 to 877 | 2.1 to 2.2 | 1.4 to 1.5 | 3.1 GB |

The small chunks were meant to save memory, and did the opposite: they touched the segments of 4,096 claims at once, the cache overflowed, and each repeated download
refilled it with replies that had been used. The changes of the second row were measured only together. The nodes had spent 11 ms on deciding each of those claims.
Decoding and encoding the text are over half of the archiver's time. Avoiding them would need the nodes to compress each reply by itself.

`quorate bench scenarios/capacity.yaml --rate 200 --duration 40s` with the second build, three alternating pairs, in which the four vCPUs were the limit:

| | Without | With `--archive temporary` |
|---|---|---|
| p99 of decisions | 8.4 to 8.7 s | 8.8 to 10.0 s |
| CPU a claim: nodes, and archiver | 14.8 to 18.6 ms | 19.2 to 21.2 ms, and 2.9 to 3.7 ms |
| Longest lag of a record, and of a claim | | 1.5 s, and 22 to 33 s |

With the archive, the nodes' figure includes 10 to 30 s of waiting for it after the load.

## Faults

`scripts/check-archive-faults.sh` runs 40 claims a second on SeaweedFS. Two replicas forge every answer, and two withhold their rationales. Archivers are killed 15 to 21 times, and
the bucket is slow for 25 s, is down for 25 s, and then loses a fifth of its objects.

| Build | Run | p99 of decisions | The bucket was whole |
|---|---|---|---|
| 12 or 16 packs at once | the liars alone | 8.5 s | 9 s after the load |
| | all faults | 8.7 s | 28 s after the load |
| | all faults, twice, on a busier machine | 9.3 s in one | not within 240 s; the second run was stopped after the same error |
| The window adapts | all faults, twice | 8.7 s in one | 23 and 54 s after the load |

The failures were a congestion collapse. Twelve packs shared saturated processors, each batch was hedged to further nodes every 2 s, and all packs exceeded their timeout of 20 s in every step.
The window now starts at one pack, doubles while packs take under 5 s, and falls after a slow or failed step. The hedge delay doubles with each outstanding call.
The run of 54 s had a load average of 145, like the failures. A whole bucket has every claim, and lacks only the two withheld rationales of each.

No payment appeared while the bucket was down. With two paused and two withholding replicas at 100 claims a second, records lagged by at most 2.4 s and claims by 16 s.
A cluster with 1,969 claims of the last release had them archived within about 10 s of `set-archive`.

## Eight writers of one key

`TestOneOfConcurrentWritesSucceeds` had been cut from 8 writers to 3. The cause was real: with 8, the last writers on SeaweedFS exceeded the request timeout in both of two runs.
But the cut also weakened the test of the directory bucket. It has 8 writers again. One that times out repeats its write, which must conflict, and the stored content must be the winner's.

## Limits

- The cache holds replies from their first use to their decision. Models that take 100 s exceed it at high rates, and segments are then downloaded again.
- Each bucket has its own writer, so a second bucket doubles the downloads and the memory.
- Nothing signs an index. Whoever can write the bucket can remove a rationale or a late vote that no record names, and `verify` at most counts it.
- The scrub finds missing objects but not altered ones, and a part that a killed archiver has abandoned stays. It holds no readable data.
