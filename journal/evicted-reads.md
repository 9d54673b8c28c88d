# Exports and audits of evicted claims

## Problem

Nodes evict a claim after an hour, so most reads of claims go to the bucket. On separate machines, with a bucket 80 ms from most nodes, `export --claims` read about 10 evicted claims a second, against 2,000 local ones.

- A batch omitted evicted records. The client then demoted the node, and read each claim with a call of its own, 16 at a time.
- Each call read the pack's index, the extent and the dictionary one after another.
- Every page started again with a round of one claim.
- An audit repeated the whole read for each of its 13 rationales.

## Setup

13 nodes, the gateway, the archiver and the command shared three cores of a busy machine. SeaweedFS ran on other cores, behind an HTTP proxy that delayed each request by 80 ms and counted them.
The cluster had evicted 3,380 claims with rationales of 20 KB, stored at 100 a second. Each run restarted all processes on the same data. The old build was stopped after 25 s.

## Options

| Option | Result |
|---|---|
| A cache of indexes or bundles | Not built. An index changes with late votes and erasures, a cached one keeps the keys of erased texts, and an audit's calls go to five nodes, so each would still read the bundle. |
| One range request for neighboring extents | Not built. It would save requests but no round trip. |
| A batch reads each index once, and then its extents, dictionary and policy concurrently. The client keeps its round size between pages. These were measured together. | Export: 50 to 306 and 370 a second. |
| A batch decodes an extent only up to the end of its votes. Rationales had taken about half of a node's CPU time. | Export: 435, 357 and 332 a second. The gain is within the noise of this machine, because round trips were the limit by then. |
| A round may cover a whole page, instead of 256 claims. | Export: 500 and 499, alternating with the last two runs above. |
| The bundle of an audit brings up to 1 MiB of its rationales, which the client matches by their signed digests. | Audits: 14 reads of the index and of the extent became 1. |

A node keeps no index or bundle after the call that read it, and checks its own ledger for an erasure or a drop first.
It runs 16 such calls at a time, shared fairly among the keys. They hold at most 32 MiB of extents from each bucket, and decode four at a time.
Only a client that asks for it gets evicted claims in a batch, so the archiver still sees what the nodes themselves hold.

## Results

These are three alternating runs.

| | Before | After |
|---|---|---|
| Exported claims a second | 49, 49, 47 | 453, 466, 461 |
| Bucket requests for each | 2.7, 2.8, 2.7 | 1.1, 1.2, 1.2 |
| CPU time of the cluster for each, with its idle load | 18.5, 19.3, 20.6 ms | 4.2, 3.8, 3.7 ms |
| Median time of an audit, four at a time | 0.40, 0.40, 0.42 s | 0.19, 0.19, 0.19 s |
| Reads of extents for 100 audits | 1,400, 1,400, 1,399 | 100, 100, 100 |

## What remains

At 3.8 ms, three cores allow 790 claims a second. A page of about 340 claims also waits for two round trips to the bucket, and the next page is requested only after it has been encoded and sent.

A node still downloads the rationales that an export does not need, because one ciphertext holds them with the votes.
A resolution's note or claim takes a call of its own, and so does each rationale that the archive lacks, from a quorum of nodes.
