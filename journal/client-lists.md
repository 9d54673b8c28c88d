# Payments, the queue and cursors in the client

## Problem

A payer that read `?outcome=semantic_commit` missed denials by a verdict commit: 14 of 759 histories
disagreed with `/latest`. A cursor was a bare index, so after a restore it skipped records in silence.
The review queue lived in one gateway's memory. The new lists must be complete although any node may lie,
and a certificate proves only that a record exists, not that a list lacks nothing.

## Choices

The rejected options were judged on paper, and none of them was built.

| List | Chosen | Rejected |
|---|---|---|
| Payments | The client scans consecutive certified records, which have no gaps by construction. Nearly every record is a payment, so the scan wastes little. For an amendment it reads the history backwards by sequence number to find the previous total. | An index on the nodes needs agreement on every page. A previous total in each record would not cover format 1. |
| Period | A binary search over certified records, whose times never decrease. Its steps are powers of two, so later pages find all probes in the cache. | A time index saves about 20 round trips on the first page, and costs a row and an RPC. |
| Queue | The nodes evaluate it at a certified log size that the client names, and f+1 equal replies prove the page. | In the union of a quorum's current lists, a liar can add items, each of which takes a quorum read to refute. |

A cursor holds 8 bytes of the Merkle root of the records before it, which the client derives from the last
record's inclusion proof. It holds no generation number. A number alone would miss a restore that no
witness saw, and the root already refuses every cursor beyond a cut while it keeps those before the cut.

The payer's recipe reads to the end of the log before it transfers anything. A payer that transferred
after each item would, on a replay, pay a denied claim again and then recover the amount.

`/latest` used to combine two lookups and repeat them if they might describe different moments. It now
reads the newest record and walks back, so the decision, the resolution and the total describe one moment.

Each token is a file that is named by its digest, and the gateway reads it on every request. That needs no
lock, watcher or cache. `/v1/token` took a median of 0.11 ms, against 0.08 ms for `/healthz`.

## A log of a million decisions

`internal/sim/preload` wrote the log, changed for this run so that its decisions are not simulated and 4.5% of
them amend a claim from 100,000 records earlier. The queue had 50,000 items. Four nodes, the gateway and
the caller ran in one process with `GOMAXPROCS=4`, on a 32-core AMD EPYC with a load average of 70 to 115 from
other work. The command line was called in that process. Cells are the median and the maximum of 21 calls, in
ms, at random positions; the audit repeats one new claim.

| Operation | Go client | HTTP | Command line |
|---|---|---|---|
| latest | 4, 9 | 4, 9 | 5, 10 |
| history | 6, 19 | 6, 10 | 8, 52 |
| audit of one attempt | 9, 13 | 10, 21 | 11, 16 |
| resolution | 96, 218 | 84, 111 | 86, 93 |
| 100 queue items and the total | 20, 42 | 26, 55 | 28, 34 |
| a period of 100 records (`export` on the command line) | 24, 35 | 25, 33 | 31, 36 |
| the payments of 2,000 records | 45, 83 | 89, 124 | 8,900, 9,300 for 100,000 records (3 calls) |
| status | 1, 5 | 2, 5 | 3, 7 |

The highest cost for each item was in listing the whole queue, because every item has its own proof and the
eight calls of a page ran in turn. In three alternating runs, concurrent calls cut `quorate queue` from
11.4, 10.5 and 11.3 s to 8.4, 8.3 and 8.3 s, for 19% more CPU time. In the payments run, the HTTP client's
reading and decoding took 20% of the CPU time, the gateway's encoding 14%, and verification 15%. That was left as it is.

## An outage of the models

Thirteen nodes ran in one process with the default simulated models, and 11 claims a second went through
`submit --retry-aborted`. Seven models returned errors for 60 s. Each row is one run.

| Errors | `/readyz` answers 503 after | and 200 after the outage | Semantic commits of the 660 claims |
|---|---|---|---|
| transient, like a 503 | 2.7 s | 2.0 s | 655; the rest are verdict commits |
| permanent, like a 401 | 2.7 s | 2.1 s | 652; the rest are verdict commits |

## Tests in virtual time

The client's tests ran scripted nodes on sockets and limited their own parallelism, because a busy machine
made honest nodes miss the resend timeout. They now run in `testing/synctest` over in-memory connections,
with TLS and gRPC unchanged. The same tests took 0.6 to 1.5 s instead of 4.8 s.

## When a payer may pay

The recipe was to read until the cursor no longer changes. If a record is certified between any two requests, that never happens, and the reference payer wrote no transfer in a test of that kind.
At 11 claims a second on one machine it still paid about once a second, so the first trials showed nothing. Paying after every page was rejected, because a first pass would pay and recover every replaced total.
A page is now `complete` if it reaches what was the end of the log. The name is that of the feed's member, because released verifiers refuse a list with an unknown one.

After `invalid_cursor` the payer forgot each history's sequence. A feed that then ended early made it pay a replaced total again, and so did a real loss of a resolution that had lowered a total.
It now keeps the time and the sequence of the newest record, and leaves earlier ones to a person. The sequence alone would not do, because a restored log reuses it.
