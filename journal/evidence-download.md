# Downloading and decoding evidence

## Problem

At the target load, the archiver spent half of its CPU time on downloading and decoding segments, mostly in copies, page faults and the collector.
A reply was copied three times after its decoding, and waited decoded in a cache until its claim closed. All audits came from one node.

## The limit

A simulated reply of 20 KB has 4,500 symbols, 1,700 offsets and 4,800 literal bytes, and is stored in 7.2 KB. The figures are µs on one core of a busy machine.

| For one reply | Limit, and how it was counted | Before | After |
|---|---|---|---|
| Huffman codes of the symbols | 9: a dependent table lookup of 7 cycles for each | 20 | 14 |
| Symbols to text | 6: 26 instructions for each | 24 | 17 |
| zstd of the literals | 4: four interleaved streams | 11 | 7 |
| Bytes allocated, with the copy that a vote keeps | 20 KB | 60 KB | 20 KB |

SHA-256 adds 10 µs. Decoding and hashing a claim thus takes about 0.7 ms, against a limit of 0.4.

## Changes

| Commit | Gain by itself, in alternating runs |
|---|---|
| Decode segments into pooled buffers, without a branch on each token | `BenchmarkDecodeTexts`: 65 and 95 µs a reply became 42 and 42; with a copy of each reply, 65 and 113 became 51 and 63. The same loop in Go took 22 to 30 µs instead of 17. |
| Hash the rationales of an audit without copying them | 260 KB less for each verified audit; not timed |
| Keep the unread replies of a segment compressed, and decode only the chunks that votes need | A segment of 800 KB of replies is read with one download from a cache of 400 KB. Without a cache, a download decodes 2 replies instead of 40. These are counts from tests. |
| Spread batches of audits and segments over all but the f slowest nodes | An audit costs its node 0.43 ms, which at 1,500 claims a second was 0.65 cores of one node. Nine nodes now share that. |
| Verify proofs and decisions with a third fewer allocations | `VerifyAudit`: 94, 83 and 102 µs became 70, 63 and 75. `VerifyResult`: 18, 15 and 18 became 12, 10 and 11. |
| Encode an audit once if its replies leave space in its reservation | One encoding of 286 KB instead of two. The gateway's time for an audit stayed within the noise: 6.5 and 10.1 ms before, 7.7 and 9.3 after. |

No format changed. Nothing proves a segment's index, so the reader uses it only to find replies, and only a whole segment shows that one is absent.
The chunks of one download share a budget of decoded bytes, so that a faulty node gains little from splitting a segment.

| Not built | Why |
|---|---|
| Caching replies as tokens | They take 11 KB, against 7.2 KB for a compressed chunk. |
| A full cache that refuses new entries | Replies that no vote names would fill it. A miss after an eviction now costs a download, and no decoding. |
| Batch verification of signatures | A block's signature is checked once for all its votes. That is a tenth of the 0.3 ms of an audit. |
| Huffman codes instead of zstd for the literals | It would save 20 of the 60 to 85 µs that encode a reply, but [costs up to 10% more bytes on real prose](rationale-cost.md). |
| Storing the authors' chunks in the archive | It would save all encoding, but a chunk mixes claims, which an erasure must separate. |

At 750 claims a second on separate machines, decoding and hashing replies then took 21% of the archiver, audits 8%, the cache 3% and encoding 25%.

## What the nodes spend on the archiver

With 13 nodes, 100 claims a second and one bucket, a claim cost 1.05 ms for evidence states, 0.43 ms for its audit and about 0.7 ms for segments.
Each reading of a state costs five nodes 0.1 ms each: 35% for the decision's JSON, 27% for the tally and 20% for the blocks of late votes. The number of readings matters more than their cost.

## What stands in the way of the other goals

These ran on 13 nodes with 5,900 claims, and shared four cores with the gateway, the client and SeaweedFS. CPU times include the idle load, about 0.5 cores.

| | A second | CPU ms: nodes, gateway, bucket, client |
|---|---|---|
| Export of local claims | 1,700 to 2,180 | 0.5, 0.55, 0, 0.35 |
| Export of evicted claims | 608 and 617 | 2.8, 0.65, 1.35, 0.3 |
| The same, with the bucket 80 ms away | 469 to 496 | 2.8, 0.65, 1.35, 0.3 |
| Random audits of local claims | 94 to 98 | 28, 9, 1, 0.6 |
| Random audits of evicted claims | 107 and 126 | 17, 7, 5, 0.7 |
| The same, with the bucket 80 ms away | 49 and 51 | 26, 10, 8, 0.8 |

- **Exports, goal 2,000.** The pages of about 340 claims are serial. Each waits 160 ms for the bucket, and takes 340 ms of CPU time in the gateway and the command, so more cores alone give under 1,000.
  The goal needs about three concurrent pages, but a token may reserve memory for two. Votes in an extent of their own would also spare the download of the rationales, 105 KB a claim.
- **Audits, goal 500.** Each reserves 10 MB in the gateway for its largest possible replies, so a token has 10 in flight. At 0.2 s each, that is the 50 a second above.
  A first attempt with a small reservation and a matching limit on the replies would allow about 70. It is untried. A local audit also takes [about 35 calls](speed-goals.md#audits-in-random-order), and the decoding of its replies is a tenth of the nodes' time.
- **A restore of 100 million decisions, goal 5 minutes.** Two million took 33 s, including their generation. A record took 11 µs for its JSON, 11 for its pack, 6 for hashes, 4 for the index and 3 for compactions.
  Five minutes on four cores allow 12 in all, so only [an archived index](archive-restore.md#100-million-decisions) can meet the goal.
