# The nodes' CPU time with models behind HTTPS, and with reads

## Problem and result

Earlier tuning used models inside the node and few reads. On 13 machines with 4 vCPUs, `7fd15ee8` used 17.8 ms a claim at 1,334 claims a second, of which the archive had a tenth.
The goal was 14 ms without the archive. **That is not shown.** Four nodes gained 3% to 8%, and the changes below were not timed alone on 13 machines.

| Four nodes on five busy cores, 375 claims and 500 reads a second, alternating | `7fd15ee8` | With only these changes |
|---|---|---|
| Nodes, ms a claim | 6.33, 6.22, 6.53 | 5.81, 5.84, 6.31 |
| `sim serve`, cores | 1.20, 1.20, 1.23 | 0.79, 0.85, 0.86 |
| p99 of reads, ms | 259, 144, 197 | 45, 49, 97 |

Model calls lost 150 of a node's 1,320 µs a claim. Half of that came back, because the client sends smaller batches of lookups to nodes that answer sooner.

## The limit

| Work | ms a claim, 13 nodes |
|---|---|
| [The design's floor](releases.md) at 700 claims a second | 5.4 |
| For each call, preparing the request (16 µs) and decoding the reply (40 µs), both measured | 0.7 |
| For each call, AES on 27 KB and two system calls, at an estimated 30 µs | 0.4 |
| 1.33 reads, each with a row and a record on every node, at an estimated 30 µs | 0.5 |
| Sum | 7.0 |

## Each change alone

The figures are three alternating runs of a package's benchmark.

| Commit | Measure | Before | After |
|---|---|---|---|
| Escape a claim's markup without a regular expression | `BenchmarkPrepareRequest`, µs | 119, 120, 134 | 34, 40, 38 |
| Encode the instructions of model requests once | the same | 38, 38, 38 | 23, 25, 25 |
| Skip the escaping of a claim without markup | the same | 23, 25, 25 | 17, 15, 17 |
| Decode a model's reply with one allocation | `BenchmarkDecodeReply`, µs | 87, 84, 100; 95 KB | 40, 39, 43; 24 KB |
| Format only the requested records of a pack | `BenchmarkRandomRead/entry`, µs | 657, 572, 621; 472 KB | 286, 297, 315; 174 KB |
| Space the dials to an HTTP/2 model endpoint | dials for 500 calls at once, on a virtual clock | 500 | under 50 |
| Read written shards back into one buffer | not timed; such pages were 9% of the allocated bytes, with those of other reads | | |

The escaping ran twice for each call, once on the goroutine that dispatches the executor's outputs.

While all HTTP/2 connections are full, `net/http` dials for every request and keeps one connection. The handshakes took 14% of the nodes on an overloaded machine.
Dials are now 20 ms apart, and are dropped once their request has a connection. One waits for 2 s at most, and HTTP/1.1 is unaffected.

## What failed

| Option | Result |
|---|---|
| At least 10 ms between batches of lookups, instead of 2, together with the next row | Nodes 7.24, 7.17, 7.10 → 6.67, 6.56, 6.31 ms at 1,000 reads a second, and the gateway 14% less. A sequential reader would fall to 100 reads a second, and across sites the interval is already 25 ms. Replaced by the growing batches below. |
| Growing a call's stack before the JSON decoder does | 12 µs a call, or 1%. Kept only later, once a full machine needed every percent. |

## What stands in the way

These are the shares of three nodes in the run on 13 machines, before the changes.

| Cost | Share | Obstacle |
|---|---|---|
| Execution | 15% | No part exceeds 3%. Its serial part takes under a fifth of a core. |
| HTTP/2 and TLS of model calls | 10% | `net/http` writes the headers, the body and each window update separately, and has two goroutines for each call. |
| Compression | 8% | It is [already in assembly](remaining-costs.md). |
| Collection | 5% | With 0.44 GB live, the heap cycles against its limit of 2 GB. Replies were the largest part of the allocation. |
| Lookups | 5% | Every node decompresses the pack of an old record. At 0.3 ms, 1,000 uniformly random reads a second take 0.3 cores of each. The benchmark's Zipf distribution hides most of that. A lookup without the record needs a larger index row. |

**The goal of 600 KB written for a claim at 11 a second is still missed.** One node's write calls in 20 s, times 13, were 348 KB a claim for the block log, 357 for shards and 50 for the ledger.
The block log synced 26 times a second and the shards 9 times, each in whole pages. 600 KB is [this design's floor](releases.md), so less needs fewer rounds, and so a longer wait.
At 750 claims a second a node's counter gave 380 KB.

## A second pass, for one full machine

With eviction keeping up, the target load takes 96% of 32 vCPUs, and the nodes 28 ms a claim. **The goal of 20 ms is still missed:** these changes add up to an estimated 2 ms, and were not timed together at the full load.
Alternating runs on the shared machine differed by 20%. The builds therefore ran side by side on the same six cores, and the figures are CPU ticks of 9 or 12 s, or shares of a profile.
In one such pair at 160 claims and 200 reads a second, all five changes together made no measurable difference to four nodes (1,992 and 1,986 ticks). That load has few reads, no eviction and coarse timers anyway.

| Commit | Measure | Before | After |
|---|---|---|---|
| Let a growing batch of lookups collect for up to 12 ms | Four nodes at 1,000 reads and 20 claims a second, ticks. The build had the other four changes too. | 769, 779, 753 | 663, 671, 642 |
| | Their gateway | 772, 798, 778 | 671, 703, 680 |
| Grow a model call's stack before its reply is decoded | Share of growing stacks | 4.1% | 2.8% |
| Keep value files open between reads | Share of reading value files. At the full load, opening and closing them had 1.9%. | 0.7% | 0.3% |
| Cache the short rows that lookups expand | Rows read by a repeated lookup. At the full load, expansion had 1.8%. Uniformly random reads gain nothing. | 2 | 1 |
| Keep the timers coarse until all processors are saturated | Not timed. [A trial](speed-goals.md) gave 2%. With four processors, a node had lost them from about 1.2 cores. | | |

A batch waits for another interval only if it has gained two items in the last one. A steady load of reads thus waits up to 10 ms longer, callers that await their replies one interval longer, and a single caller no longer.
A value file that another process removes is noticed up to a second later.

| Not kept or not changed | Result |
|---|---|
| Profile-guided optimization, from the profiles of three nodes and the archiver | Nodes 1,753 → 1,707, 1,713 → 1,732 and 1,622 → 1,612, or 0.7%. The archiver took 5% to 9% more. It compiles every dependency again, in 7.6 CPU minutes. |
| Releases every 200 ms at any rate | 13 nodes at 40 claims a second took 2,311, 2,088 and 2,026 ticks, against 2,558, 2,388 and 2,506 with 100 ms. That is 0.4 to 0.7 ms a claim at the target, on cores whose overload stretched the rounds. It would cost [0.1 s](wait-across-sites.md). |
| A higher `GOGC` for the gateway | Not tried. Collection has 11% of it, or 0.15 ms a claim, and its memory would grow. |
| Joining the writes of HTTP/2 | Not tried. The three writes of a call have 2% of a node. `net/http` has no setting for it, and a buffering connection would hide whether a request was sent. |

The largest remaining cost is the read-back, with 22%. Half of that decodes and hashes each rationale on five nodes, in assembly. `sim serve` is flat too: system calls have 14% to 20%, and writing the prose 8%.
