# How the ledger stores its state

## Problem

The ledger must restart in seconds with millions of decisions, give every node the same snapshot
bytes, let an empty node join without trusting a peer, and keep signed votes for years. The budget
per claim and node was about 9 KB of disk at 11 claims/s and 100 µs of CPU at 4,000 claims/s.

## Options

Only the chosen design was built. The figures for the others are estimates.

| option | verdict |
|---|---|
| Write each tally to the store when it changes | 13 rewrites of a growing row per claim, and a certified snapshot would still need a consistent scan. |
| Put the claim index in the snapshot | The snapshot and the restart time grow with history. |
| Keep whole blocks for audits | At 11 claims/s nearly every vote has its own block, and 13 parent references add about 530 bytes to each: 7 KB more per claim. |
| Store an inclusion proof and a header with each vote | At high load a block holds about 80 votes; this repeats the header 80 times and adds 7 hashes to each. |
| **Immutable rows at each commit, mutable state at snapshots** | Chosen. |

## Choice

- Records, tree nodes and archive entries never change, so a replay may write them again. Open
  tallies stay in memory, and claim rows stay in a write-back map, until the next snapshot.
- The claim index holds decided attempts only, so it follows from the records. Pending attempts
  follow from the open tallies. A history of one decision costs one row and one read. A longer one
  adds a claim row and a sequence row per decision, and never rewrites a growing list.
- The archive is a hash chain that ends in the snapshot. That costs 34 bytes per entry and lets
  one untrusted peer back-fill it.
- An archived block keeps only the items that took effect. Otherwise a replica could store 2 MiB on
  every disk with each valid vote.
- Vote equivocation goes through an accusation, but a failed check excludes directly. A node that
  joined from a snapshot has the digest of the first vote and not its proof, so it could not write
  the same exclusion record as the others.

## Measurements

`go test ./internal/ledger -run '^$' -bench . -benchtime 64000x -cpu 2` (20000x for the first row),
on Pebble, on an AMD EPYC with other jobs running. Wall time per claim with 13 votes of different
amounts, snapshots included; three runs each.

| case | µs per claim | row bytes | largest snapshot |
|---|---|---|---|
| each vote in its own block, one signature per claim | 174, 180, 193 | 5,608 | 4 KB |
| 80 claims per commit, 4,000 tallies open | 103, 108, 113 | 3,502 | 2.3 MB |
| the same, all in one history | 103, 104, 108 | 3,478 | 2.4 MB |
| 32,000 tallies open | 147, 157, 181 | 3,510 | 17.9 MB |

Importing a record took 13 µs, and opening a ledger with 32,000 open tallies 177 ms (one run each).

The first version allocated each vote and its strings separately, and took 162, 186 and 197 µs with
32,000 tallies open, in runs paired with those above. Comparing reason codes alone took 24 µs, from
cache misses. One allocation per tally and shared strings together gained 8% to 15%; they were not
measured separately.

The 100 µs target is missed, by about half at 32,000 open tallies. The profile of a 144 µs run is
flat: 24 µs in the checker, 31 µs in the rest of vote handling, 39 µs in evaluating, emitting and
closing, 18 µs in admission, 10 µs in snapshots and 7 µs in the store's commit.

## Cache misses

The cluster's profile is dominated by memory latency: 13 processes share the last-level cache, and a
miss takes about 400 ns in these virtual machines. Each vote waited for five in sequence: its item,
the map's group, the tally, the tally's stored part and its earlier votes.

| change | measured by | before | after |
|---|---|---|---|
| Load the tallies of 32 votes before executing them, and compare a vote with the latest like it only | `BenchmarkExecute/32000-open`, µs per claim, three paired runs | 119, 120, 129 | 100, 109, 109 |
| Commit each block and each snapshot chunk by itself | the same, bytes allocated per claim | 19,500 | 14,500; no change in time above the noise |
| Cache the claim rows that clients read | share of a node's profile in `Lookup`, `capacity-short.yaml --rate 4000` | 6.5% | 2.9% |

The row cache replaced a per-request prefetch that every snapshot invalidated.

## Storing a large block once

Under load the store wrote about 13 KB per claim and node, and each item four times: as a block and
as an archive entry, each to the log and then to a blob file. That was 43% of all disk writes.

| option | verdict |
|---|---|
| Keep every delivered block, and delete the others when pruning | A replica could pad its blocks. The padding would share blob files with honest blocks, so Pebble would have to rewrite those. |
| Replace a delivered block by a reference to its archive entry, before the flush | Saves one of the four writes. |
| No write-ahead log for the ledger's rows | Needs a flush with each snapshot, which at 11 claims/s makes thousands of small tables a day that never merge. |
| **Write a large block to a permanent row at once, within a credit of its author** | Chosen. It saves two writes, deletes nothing, and changes no replicated byte. |

`capacity.yaml --rate 3500 --duration 16s`, alternating the commit before it, on an otherwise idle machine:

| | before | after |
|---|---|---|
| written per claim, KiB | 332, 341, 342 | 287, 291, 292 |
| data directories per claim, KB | 288, 286, 286 | 265, 268, 267 |
| CPU per claim, ms | 10.1, 8.6, 8.6 | 8.3, 8.5, 8.5 |

I expected 4% less CPU and got about 1%. The change stays for the disk, which 4,000 claims/s nearly fills.

## Size in format 2

A claim of 1.3 KB with 13 votes takes 3,800 to 5,900 bytes of rows on each node before compression, depending on the load
(`go test ./internal/core/ledger -run '^$' -bench Execute -benchtime 20000x`).
