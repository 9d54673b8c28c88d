# A proved margin after the answer window

## Problem

The margin grew with the round delay, the fetch spacing and an estimate of the fetch backlog, and had no proof across sites
([window-margin.md](window-margin.md)). At 150 claims a second of 60 KiB the backlog never ended, and so no window did.

## Why a constant alone has no proof

The earlier argument charged one round for the voter's next proposal. A round includes the leader timeout, which Byzantine
leaders can make double, and five reporters can spend it waiting while the voter has already proposed. A constant must therefore cover 4 s. A fixed timeout
that never misses an honest leader is over 300 ms, which each Byzantine leader would then add to every ordering.

The reporter instead awaits one own proposal at the start of the window, and three near its end. What remains is a constant
that follows from one delay bound. [The guarantees](../docs/reference/guarantees.md) have the proof.

| Step | Proved margin |
|---|---|
| One outstanding request for each peer | 1.39 s |
| A late replica's votes go into the round after its last block, which all peers have completed | 1.24 s |
| A request for withheld blocks does not wait for an earlier one | 0.91 s |

These are the p99 waits of `disrupt-late` at 11 claims a second, on recorded answers of real models.

| | Rules version 2 | Now |
|---|---|---|
| One machine with 32 cores, alternating runs of 40 s | 9.65, 9.57, 9.60 s | 9.90, 9.94, 10.33 s; the host disturbed the last |
| 13 machines in three sites, two clusters at once, runs of 70 s | 10.87, 10.82 s | 11.02, 10.98, 10.98 s |

With six clusters on those machines the processors were probably the limit: three sites took 13.7 s before and 13.6 s now.
At 150 claims a second of 60 KiB, with four late voters, the p99 is now 10.8 s (one run on a busy machine).

## Carried ballots were not built

A voter would sign its late ballots alone, and every reporter would put them before its report. That replaces the three rounds and the ordering margin
by two delays. A build with only that shorter wait, and none of the costs, had a p99 of 10.39 s beside 10.98 s in one run across sites. The gain is thus
about 0.6 s, below the 0.7 s that was to justify a second signed form of a vote. Against the margin of 1.39 s the median had gained 1.0 s.
A cap on each voter's carried bytes would also limit the proof to a low rate of late votes.

## Bounding the bytes

A limit in the ledger on the bytes of started attempts was built and deleted. Waiting, refused and copied batches are still ordered and refunded,
so it did not bound what Byzantine entry nodes can withhold. A ceiling on each author's ordering budget does.

In the simulation, 1,000 claims of 60 KB arrived at once, half of them through Byzantine replicas that withheld their blocks from two distant ones on 1 Gbit/s.

| Ceiling | Lag of an admission |
|---|---|
| 4 MiB/s | 553 ms |
| 3 MiB/s (kept) | 225 ms |
| 2 MiB/s | 182 ms, but by estimate it limits a committee to 5,500 claims a second |

The proof's delay bound includes the transfer, and the worst flood needs far more than 1 Gbit/s to keep it. On such links only the search supports the margin.

## Fetch delays

Three remain: the wait before a request, the spacing on a congested link, and the timeout of a stalled or lagging replica. The spacing by commit size
and the delay for relayed peers are deleted. The latter had saved about 1 Mbit/s at a bridging node, which was not measured again.

| Variant | Four replicas at 10 Mbit/s have caught up after a burst at |
|---|---|
| Before | 22 to 29 s |
| Every request for parents has no size limit | not within 34 s |
| No size limit only if at most f authors' blocks are missing; one request in 500 ms while five responses are 120 ms late | 16 to 22 s |
| A response is late only after 500 ms | not within 34 s |
| A response is late after 120 ms plus a time for its bytes (kept) | 22 to 28 s |

The search broke the third row in five minutes. Megabytes from every peer made a replica on a fast link treat itself as congested, and it lagged by 790 ms.
Reading the proof against the code found one more gap: a block omitted an excluded author's block even if a commit depended on it.

The code did not become shorter. Timers and fetching have about 900 lines without comments, against 780.

## The search

| Code | Minutes | Cores | Plans | Propagation, of 250 ms | Ordering margin, of 380 ms | Sum on any plan, of 910 ms | Wait |
|---|---|---|---|---|---|---|---|
| c0fb934 | 41 | 48 | 25,115 | 149 ms | 159 ms | 721 ms | 10.68 s; 13.16 s across sites |
| 372f123 | 19 | 4 | 1,141 | 138 ms | 119 ms | 662 ms | 10.54 s; 13.08 s across sites |

The two terms are those of the plans that kept the delay bound. No plan lost a timely vote, made a timely replica slow or broke a check.
Seven plans exceeded the wait of 13 s.

## A shorter proof

The longest of those plans send 150 claims of 60 KiB at once across sites. Each entry node needs two refunds for its share, and split slots defer each commit by about 0.7 s,
so the last claim is admitted after 2.3 s. Rounds of up to 0.2 s and a deferred last commit add 1.3 s to the window and its margin.

| Change | Gain | Verdict |
|---|---|---|
| Count two acknowledged rounds in place of three own proposals. | One round; the two longest plans fell from 13.08 and 13.01 s to 12.42 and 12.36 s, partly because their attacks no longer met the last commit. | Kept |
| Leave the high-rate code before the due time. | 50 ms | Kept |
| Seal a segment at the due time. | 50 ms | Kept; the margin is 0.81 s. |
| Refund three or four times the cost. | The longest plan fell from 12.85 to 12.73 or 12.70 s. | Rejected. It at least doubles what Byzantine authors can waste. |
| End the ordering margin once all 13 blocks of the round are accepted. | 380 ms by estimate, but nothing against a replica that withholds a block | Not built |
| The voter defers its next block until its vote is dispersed. | 190 ms by estimate | Not built. Ordering would wait for dispersals. |

Reading the code against the proof found two gaps. A shard could wait a round trip for the batch in flight, which the dispersal term omitted; batches are now pipelined.
With the earlier end, a replica that skips a committed round could have delayed acknowledgements in it, so blocks of higher rounds now count toward opening a round.

A search of 17 minutes on 3 cores then began from those plans, and drew mostly on the wait and the margin. None of its 824 plans failed. The longest wait rose from 12.75 to 12.96 s
during it, so a longer search may again exceed 13 s. No plan needed more than 157 ms of the ordering margin.

These are three alternating runs of 35 s on 32 cores, with the margin at 0.86 s and all scenarios at once.

| Scenario | p50 (s), rules version 2 | p50 (s), 5e5174d | p99 (s), rules version 2 | p99 (s), 5e5174d |
|---|---|---|---|---|
| `disrupt-late` | 9.66, 9.54, 9.52 | 9.69, 9.68, 9.68 | 11.23, 10.24, 9.91 | 9.98, 9.86, 9.88 |
| The same at 11 claims a second, with 40 ms on every link | 10.77, 10.61, 10.57 | 10.33, 10.26, 10.31 | 13.27, 11.29, 11.24 | 10.98, 11.09, 11.62 |
| `four-poison` | 5.50, 5.35, 5.30 | 5.42, 5.31, 5.19 | 9.38, 9.39, 9.37 | 9.65, 9.61, 9.64 |
| `four-late` | 9.38, 9.36, 9.35 | 9.60, 9.60, 9.60 | 9.52, 9.42, 9.41 | 10.61, 10.57, 10.51 |

The host disturbed the first run of version 2. The `late` adversary of version 3 delays only 70% of the claims.

The p99 of admissions was 0.8 to 1.0 s within a site, with or without `disrupt`. A new cluster admits six claims until its models have replied, so the claims of its first second wait in line.
Their calls start at once, but their windows do not. In runs this short they are 3% of the claims, and so the p99 of `four-late`.

`collude` votes only after the slowest honest first call. With 40 ms on every link, that alone gave a p50 of 5.4 s. `exhaust` raised it to 9.3 s in one run on an overloaded
machine, probably because the liars' votes queue behind their own flood. Liars can cause that wait directly, by voting late.

An hour on 6c3029e, with up to 10 cores, continued from that corpus. None of its 5,564 plans failed or exceeded a bound. The longest waits were 10.61 s within a site and 12.95 s across sites.
The most that a plan needed was 237 ms of the ordering margin, and 0.50 s in all. No later commit changes product code that the search runs.
