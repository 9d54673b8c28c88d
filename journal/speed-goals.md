# The speed goals: what was tried, and what remains

[The figures of version 5](version-5-figures.md) compare each goal with `11656d35` on an idle machine. This entry has the designs for each goal, and the distance to its floor.
**The three goals for CPU time and the one for bytes written are missed.** The figures below that link to no other entry are from 8 AMD EPYC vCPUs of a
machine with a load average of 60 to 230 on 32. Their rates and latencies are thus poor, and only CPU time and bytes compare.

The *trials* are patches of a few lines that were never committed, because each breaks a limit or gains nothing. They ran `capacity.yaml --via http`, and count 12 to 20 s of steady load.
At 11 and 100 claims a second, a trial and the unchanged build ran side by side with one seed. At 500, half of the nodes had the patch, and a second run swapped the halves.

## CPU time at 11 claims a second

The release took 333 ms, this version takes 135, and the goal is 83. The [floor of this design](releases.md#roofline) is 30.

| Design | Gain by itself | Choice |
|---|---|---|
| [Shared releases](releases.md#each-change-alone) every 200 ms | 383 to 188 ms | Kept |
| Timer slack; two processors; raw socket calls ([same table](releases.md#each-change-alone)) | 22%; 19%; 7% and 16% | Kept |
| [One processor](releases.md#each-change-alone) | 4% and 16% | It adds 0.3 s to the overhead's p99. |
| Trial: releases every 400 ms | 30%, 30%, 28%, 22%, to between 101 and 129 ms | It adds 0.22 to 0.37 s to the p99, and the kept releases have used the 0.3 s. |
| Trial: no check of the signatures on blocks and acknowledgements | 16%, 13% | It is unsafe, and only bounds what batch verification or MACs could gain. |
| Trial: one heartbeat a second instead of four | −1%, 1% | No gain |
| Trial: a pool of goroutines for gRPC calls | −2%, −2% | No gain |

The two trials that gain would together reach about 92 ms. What remains is the cost of seven waves of 156 messages in each period. In a profile, gRPC with TLS and TCP has 20%, the scheduler and its monitor 18%,
signatures 10%, fsyncs 5% and the executor 9%. A message passes three goroutines on each side, and the floor counts none of those wakeups. A transport that writes from the orderer's goroutine could remove some, and was not built.
A run of 45 s also includes the start and the first dictionary, so it reports up to a fifth more than its steady part.

## CPU time at 100 claims a second

The release took 62 ms, this version takes 28, and the goal is 21. The floor is 7.8.

| Design | Gain by itself | Choice |
|---|---|---|
| [Shared releases with the scheduler's changes](releases.md#problem-and-result), measured only together at this rate | 57.6 to 26.8 ms | Kept |
| Trial: releases every 400 ms | 10%, 11%, 19%, to between 23.7 and 27.2 ms | It adds 0.29 and 0.35 s to the p99, and 0.8 s in a disturbed run. |
| Trial: no signature checks | 5%, 4%, and 11% in a run that stalled | Unsafe |
| Trial: tokens without entropy coding | 1%, 1% | It sends 30% more shard bytes. |

The periods cost as much as at 11 claims a second, which is over half of the total. The rest is the claim's own work, as below.

## CPU time at 700 claims a second

The release took 19.7 ms, this version takes 12.7, and the goal is 9.9. The floor is 5.4. The trials ran at 500 a second, which fits on eight cores.

| Design | Gain by itself | Choice |
|---|---|---|
| Shared releases with the scheduler's changes | 21.5 to 15.2 ms [at 300 a second](releases.md#problem-and-result) | Kept |
| A vector tokenizer; huge pages; fewer processors, all [in the release already](cpu-per-claim.md#each-change-alone) | 5.5%; 5%; 6% | Kept |
| Trial: releases every 400 ms, in alternating runs | 7%, 7% | It delays every claim, as above. |
| Trial: no signature checks | 3% | Unsafe |
| Trial: timer slack at any load, with the pool of goroutines | 2% | Too small |
| Trial: tokens without entropy coding | none | More bytes |

**Votes in batches and blocks stored once were not built.** A profile [bounds them](releases.md#designs-that-were-not-kept-or-not-built) at 2.9% and 1%.
The profile at 550 a second is flat: the executor has 22%, the voter 13% with 6% for the simulated model, compression and coding 11%, the network about 12%, shard storage 5% and signatures 5%.
The goal needs 22% less, and [no single cost can lose 5%](remaining-costs.md#the-final-profile).

## Bytes written at 11 claims a second

The release wrote 1,760 KB, this version writes 780, and the goal is 600. That is also the [floor of this design](releases.md#roofline).
In the trials the unchanged build wrote 879 to 898 KB over a run of 40 s, and 687 to 781 in its steady part.

| Design | Gain by itself | Choice |
|---|---|---|
| [Shared releases](releases.md#each-change-alone) | 1,775 to 922 KB | Kept |
| [A peer's highest header only every 32 rounds](releases.md#each-change-alone) | 89 KB | Kept |
| Trial: no copy of a block log's frame | 231 and 223 KB, to 667 and 674. Its steady part is 529 and 567. | Damage to the last frame would look like a torn write, and a node would forget what it has signed. |
| Trial: a frame of up to 2 KiB and its copy take one page | 93 and 97 KB | One bad page would destroy both. The trial only omitted the second page. |
| Trial: releases every 400 ms | 162 and 193 KB | Latency, as above |
| Trial: saving the trusted checkpoint every 10 s instead of 1 s | 24 and 28 KB | A rollback of the data volume by up to 10 s would go unseen. |

What remains is redundancy that protects data: 290 KB of shards, and the second copy of each frame.

While fsyncs took over 100 ms, the same runs reported 1,000 to 7,400 KB. A node then preallocates its files with zeros, and Linux charges each later write with its whole folio:
in a separate test, writes of 8 KiB counted as 8.4 KB without those zeros and 61 KB with them. The device's own counters were not read. The trials above ran without preallocation.

## Claims a second through a gateway

Offered 4,500 a second, the release decided 2,760 and `ed8b8fb6` only 1,610 to 1,750. A waiting HTTP/1.1 request holds a connection, and that build closed every connection beyond 15,000 at once.
`ulimit -n 1600` and 500 claims a second for 20 s reproduce it. These are single runs:

| Build | Decided a second | p99, s | Claims with `429` | Reads refused | Load generator, ms a claim |
|---|---|---|---|---|---|
| `11656d35` | 277 | 28.6 | 0 | 76% | 2.5 |
| Closing connections | 243 | 34.3 | 0 | 82% | 5.5 |
| `429` once 7/8 of the connections wait for claims (kept) | 226 | 8.4 | 52% | 0 | 2.0 |
| The same with `--via https`, which uses HTTP/2 (kept) | 424 | 9.1 | 0 | 0 | 0.9 |

On the idle machine, the kept design [decides 1,970 to 2,270 of 4,500 a second](version-5-figures.md#offered-4500-claims-a-second), and refuses 35% to 41% with HTTP/1.1 or 15% to 16% with HTTP/2.
**The goal is missed,** and the release's better runs still decide more.

An early `202` was not built, because its callers poll, which adds requests to an overload. HTTP/2 without TLS was not built either: a client cannot know whether a proxy speaks it, and only a loopback gateway lacks TLS.

A claim waits about 4.9 s, so the 15,708 waiting requests that 20,000 descriptors allow carry at most 3,200 claims a second. HTTP/2 has no such limit, and then the CPU time does:
4,500 a second on 32 vCPUs leave 7.1 ms for the nodes, the gateway and the load, and the nodes alone take 9.5 at 2,500 a second. The designs against that are those for 700 a second.

## Audits in random order

The release read 139 a second, and the goal is 500. [The first analysis](bulk-reads.md) blamed the size of segments. That explained the CPU time, but not the rate.
Halving the CPU time left it at 125 a second, and only that constant showed the cause. A client charges a node 450 KB of a budget of 64 MB a second for a bundle, and asked one node for all of them.

The claims were stored at 900 a second. The rows of a pair ran alternately on the same data.

| Design | CPU ms of the nodes, before and after | Audits a second | Choice |
|---|---|---|---|
| [Smaller segments](bulk-reads.md#results) | | | It costs every claim 0.7 ms. |
| Chunks that decode alone, their index, and range reads from the data shards | 74.5, 74.2 to 35.5, 34.2 | 46, 67 to 86, 97 | Kept |
| One call to a holder for the ranges of all waiting reads | 29.7, 30.5 to 22.5, 25.5 | 125, 128 to 129, 124 | Kept |
| Bundles from the best f+1 nodes, and no second read of the certificate (not alternated) | to 21.2, 20.1, 20.6, 17.4 | to 232, 239, 238, 272 | Kept |

On the idle machine, the final build reads 509, 484 and 495 a second, at 36 ms of CPU time in all processes together. **Two of the three runs miss the goal.**

The last rates of the table fill the eight cores, with 7 ms more in the gateway. The floor is 5 ms. What remains is about 35 calls for an audit, of which 13 are its quorum read and 13 its replies, and 285 KB of JSON that the gateway
encodes twice to bound its memory. The budgets of five nodes allow about 430 to 700 a second, depending on whether the same five serve the replies.

The digest that a vote signs is the only check of a range, and it is as strong as before. Any failure falls back to the whole segment, which alone can prove a reply absent. With the holder of the indexes
paused, an audit took 66 ms, as it did before. A build without chunks decodes the new segments, because concatenated DEFLATE blocks and zstd frames are valid streams, and it ignores the bytes after the body.

| Chunk | Bytes for a reply of 20 KB, with a dictionary | Without |
|---|---|---|
| The whole segment | 7,200 | 9,128 |
| 256 KiB | 7,359 | **9,384** |
| 64 KiB | 7,419 | 9,686 |
| 32 KiB | **7,460** | 10,095 |
| 16 KiB | 7,539 | 10,679 |

The bold sizes were chosen, and the time to compress did not change. Reading the zstd decoder for this showed that it copies its output for each frame, so a faulty author's segment of tiny frames took quadratic time. `codec.DecompressFrames` now sizes the output.

## The other goals

[Streamed replies](stream-decoding.md) meet theirs, except from a server that changes a number in every event, for which no second design was tried. [Exports and their verification](bulk-reads.md) meet theirs in all three final runs.
[The burst of large claims](bulk-admission.md#a-burst-of-large-claims) has no refusal.

## Commands and routes at size

`RATE=300 DURATION=15s scripts/time-reads.sh` has a million decisions, of which 50,600 are in the queue. These are single runs.

| Command | s |
|---|---|
| The first report, which waits for a new gateway's index | 40, 44 |
| `status`, `waiting`, `report`, `review sample`, `get`, `explain`, `audit`, an `export` of the last 4,400 records | 0.04 to 0.11 |
| `queue`, all of it | 12 |
| `claims --csv`; `export`; `verify` of that export; `payments`, each over the whole log | 25; 40; 15; 100 |

| Route | Median of nine, ms |
|---|---|
| One claim, and its `latest`, `history`, `progress`, `timeline` and `blind` | 2 to 5 |
| Its `audit` | 16 |
| A page of 2,000 from `reports/claims`; the payments; `decisions`; `sample`; `queue` | 14; 47; 57; 132; 185 |
| The first page of `export`, the other reports, `waiting`, `status`, `policy`, `evidence`, `activity`, `token`, `/readyz`, `/metrics` | 1 to 6 |

`retry`, `resolve`, `policy test`, `model` and the `admin` commands were not timed. [Interfaces](interfaces.md) has `submit`, and [restores](archive-restore.md) the archive's commands.

## SmartBFT with dead and lying replicas

One run of each scenario for 12 s, with `cebd5b02` on the idle machine. The models take 500 ms. `leaderbench` does not report the time until payment.

| Scenario | p99 (s), Quorate and SmartBFT | Decided a second | Submissions refused | CPU ms per claim | Violations |
|---|---|---|---|---|---|
| `overhead.yaml`, 11 a second | 0.81, 0.74 | 10, 10 | 0, 0 | 123, 194 | 0, 0 |
| `four-liars.yaml`, 50 a second | 0.83, 0.78 | 48, 48 | 0, 0 | 44, 102 | 0, 0 |
| `four-killed.yaml`, 50 a second | 2.6, 0.77 | 48, 8 | 0, 134 | 32, 249 | 0, 1 |

SmartBFT answers 50 to 70 ms sooner while its leader lives. In the last row it stopped deciding at the fault, so its p99 covers only the claims before it. That run completed no view change,
and the cause was not examined. Quorate paused for 2.1 s.

The earlier runs below are single runs at 50 claims a second on the busy machine.

| Case | Quorate's p99, s | SmartBFT's p99, s |
|---|---|---|
| `four-liars.yaml` | 1.8 | 1.1 |
| Replicas 3, 6, 9 and 12 die | not run | 4.7 |
| `four-killed.yaml`, in which its leader and three others die | not run | 13.7, after four view changes |
| Replicas 0 to 3 die, which are its first four leaders | 1.6 | No view change ended, and 296 of 445 claims had no decision after 30 s. The cause was not examined. |
