# One fetch for all buckets

## Problem

At 750 claims a second the archiver took 19 to 22 ms of CPU time a claim, and its lag grew without bound. Each bucket's writer fetched, decoded and encoded everything itself, with a reply cache of 1 GiB each
under a memory limit of 3 GiB. A step ended with its slowest pack, and any failure repeated it. Appending a late vote read the whole claim back.

**The limit** for 260 KB of text and 105 KB of extents is about 1.7 ms with two directories, and 2.1 ms with two S3 buckets. It is an estimate from the codec's benchmarks and the primitives' speeds:
receiving 0.1, decoding 0.55, SHA-256 0.2, verifying the record and the votes 0.3, encoding and encrypting 0.45, and for each bucket 0.05, or 0.25 with MD5 and TLS.

## Design

The format is unchanged, apart from one new cursor.

- **An extent is built once.** `extentBuilder` needs only the nodes, and `extentCache` keeps its result until each bucket has stored it, so a retry fetches nothing. Both buckets get the same key and bytes.
  Each writer still asks the nodes for the record's state, so no cached extent undoes an erasure. Scrubs, damage, losses and evicted claims take the [general update](archive-slots.md).
- **Late votes need no read.** If the nodes' bundle has the slot's digest of late votes, the new votes are its difference from the index.
- **A lagging bucket** finds the extents in memory for 512 MiB. For 262,144 records or 10 minutes it then copies byte ranges from the other bucket, and checks each against the SHA-256 with which it was built.
  Beyond that, and for 30 s after a copy has failed or taken 5 s, it fetches from the nodes through a queue and a reply cache of its own. The leading bucket never waits for it.
- **A sliding window** of up to 24 packs stores the cursor after each finished prefix. The median pack sizes it. A pack has four parts, which upload concurrently, and one that takes three times the mean is sent again.
- **Memory.** `memoryBudget` derives every cache and window from the process's limit, and they sum to 60% of it. Large rationales split a fetch and narrow the window.
- **A backlog of records** [resumes from `upload.json`](bugs/record-backlog-restarted.md).

| Rejected | Why |
|---|---|
| The leader waits for the other bucket for a bounded time | A slow bucket would set the pace, or the wait would end before it helps. |
| Copy the other bucket's extents after decoding them | About half the cost of a fetch, and it would store bytes that no digest covers. |
| Share the states of the tallies too | It saves the nodes 0.5 ms a claim, but a lagging bucket could get the key of an erased claim. |
| CRC32C instead of MD5, which is 8% | Not every S3 server checks or accepts that header. |

## Measurements

A backlog of 6,150 claims of 13 idle nodes drains into two directories. All processes share five vCPUs of a machine with a load average of 50 to 75, so CPU times are inflated and the rate is that of those vCPUs.
Three alternating rounds; each build also has the client's changes of its time.

| Build | Claims a second | Archiver, ms | Nodes, ms | GB |
|---|---|---|---|---|
| Before | 316, 337, 211 | 8.8, 7.9, 11.5 | 6.3, 6.2, 10.2 | 3.1 to 3.2 |
| "Fetch and encode each record's evidence once for all buckets" | 507, 534, 391 | 5.9, 5.8, 7.0 | 3.8, 3.7, 5.6 | 2.5 |
| "Move the evidence cursors with a sliding window of packs" | 512, 551, 528 | 6.1, 5.7, 5.7 | 4.1, 3.8, 4.3 | 2.4 to 2.6 |
| "Grow a part by a factor instead of by each extent" | 667, 645, 612 | 4.2, 4.5, 4.5 | 3.9, 3.9, 4.3 | 1.9 to 2.0 |
| "Encode no more parts at once than there are processors", and compressed replies | 688, 634, 629 | 4.0, 4.5, 4.2 | 3.8, 4.0, 3.9 | 1.4 to 1.6 |

The window gains nothing without latency. The fourth row repairs a mistake of the second: `Seal` grows its destination to the exact length, so each extent copied its part.
With SeaweedFS 80 ms away and down until the directory was full, its catch-up took 2.1 s of CPU time with the copy and 8.2 s without, in one run each. Most of that backlog was still in memory.

On 32 quiet cores, three runs of 45 s at 750 claims a second had a p99 lag of 13.2 to 13.6 s and took 3.7 to 4.0 ms, before the copy, the hedge and the budget.
That build failed on 13 machines with 20% to 45% steal, which led to those changes:

- The lag reached 76 s. The slowest pack sized the window, and all 16 running packs waited for uploads. One upload hung for its whole timeout, after which the buckets shared nothing.
- At 1,500 claims a second, three reply caches took the live heap to the limit. The collector took 42%, and the rate fell to 350 a second.

**The read-back scrub** takes a fixed 512 claims in 10 s, which was 15% of the archiver at 100 claims a second. In a short log it also held the lock of the pack that the cursors were filling,
and it now leaves that pack alone. Its share of the lag was not measured by itself.

**Models of 100 s** (`scenarios/models/reasoning.yaml --rate 70 --duration 60s`, two directories) had a p99 lag of 18.5 s and took 1 GB. A run beside other tests on the same vCPUs had 48 s.
They took 10 to 11 ms a claim, which includes three minutes of fixed costs and a second bundle for the late votes. The full 25,000 claims in flight were not run. They would exceed the reply cache, and a miss repeats a download.

## A backlog of late ballots

On 13 machines at 750 claims a second, a site returned after 50 s and cast 150,000 late ballots. Two minutes after the load, the complete cursor was at half of the log.
The archiver downloaded 120 to 180 MB/s and uploaded 20, although the late replies are only 1.2 GB, which is 10 s of that link.

| Cause | Change |
|---|---|
| An extent's key had the tally's state. The buckets read it at different times, so each built its own. The reply cache refuses a reply that it has supplied, so the second downloaded a segment again for each pack. | The key has only the stored slot, and a bucket appends the chain of extents that the other has built. If the slots differ, as after a restart, the repeated replies use the lagging reader. |
| The packs were visited in the order of a map, so the cache needed the whole backlog. | They are visited in log order, as the authors vote. |
| Both cursors applied every ballot. The recent one stopped until it had, and its fetches shared the queue of new claims. | It leaves to the complete cursor the ballots on records which that has passed, unless its last step failed. Follow-ups use the second queue. |
| The read-back of one pack of `late_ballots` records read every named claim that had a newer vote. | Its follow-ups append as a cursor's do. |

Thirteen nodes in one process had 2,500 claims with rationales of 4 KB and a model latency of 1.5 s. Four nodes returned 0.5 s apart, the buckets' requests took 40 and 240 ms, and the evidence scrub was blocked.
These are two alternating pairs. The changes were not measured singly.

| | Late votes | Segments, MB | Audits | States | Index writes | Seconds, with the votes and 5 s of quiet |
|---|---|---|---|---|---|---|
| Before | 7,695, 7,703 | 78.7, 75.5 | 6,758, 6,643 | 20,935, 21,820 | 466, 484 | 36, 35 |
| After | 7,535, 7,544 | 13.8, 14.1 | 5,246, 4,458 | 11,688, 10,895 | 392, 367 | 33, 31 |

With instant models and buckets of 40 and 80 ms, the buckets stayed in step, and only the states fell, by half.
Real processes at 120 claims a second on five overloaded vCPUs showed little, because the nodes cast the ballots slowly and the read-back scrub dominated: 0.57 and 0.52 cores, in one run each.
**None of these runs shows 1,500 late ballots a second.** A late vote still costs a whole audit without rationales, unless it shares one with another vote, and zstd without a dictionary.
A backlog delays the complete cursor, and so the archiving of newer late votes.

## What remains

- Decoding and encoding text are half of the time. Only replies that nodes compress singly, with the archive's dictionary, would avoid the encoding.
- A bucket that is more than 262,144 records behind the other, or behind it after a restart, doubles the work until it has caught up. A drain at twice the load then needs three times the load's CPU time.
- While a bucket is down, the keys of an erased claim can stay in the archiver's memory for 10 minutes.
- A failed upload leaves its pack's other parts in the bucket, without a key.
