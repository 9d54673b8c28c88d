# Restoring from the archive, and what a node keeps

Every node kept 27 KB of every claim for ever. A restore from backups that were 30 s old had lost 265 certified decisions,
of which 236 had been paid. The [archive](archive-format.md) holds the data. This entry is about the node's side.

All runs used four cores of a shared machine, simulated models, and data in memory, so no figure includes the latency of a disk or of S3.

## The records beyond the snapshot

A payment appears once its record is archived, which takes under a second. The newest archived snapshot is up to a minute older.
The state at the last archived record is thus not in the bucket.

| Option | Why not |
|---|---|
| Let payments wait for a snapshot | It needs one every few seconds, of an estimated 40 MB at 25,000 open claims, and delays every payment by as much. |
| Archive the blocks, and replay them | The result is exact. But blocks hold narratives, which erasure must reach, and the replayed attempts would still lack their rationales. Under load a gateway nearly always has a newer checkpoint, so the admin must accept a loss anyway. |
| Derive the state in `quorate restore` | That state belongs to no commit. A node with it could not follow a surviving peer, and must never sign in the old generation. |
| **Stage the records, and apply them when the loss is accepted** | Chosen. |

A restored node is an ordinary backup as of the snapshot, which also knows the archived checkpoint. If a peer has the later commits, nothing else happens.
Otherwise it halts, and describes its log with the staged records. The acceptance names the snapshot's commit and state digest, with the size and root of the longer log,
so its format is unchanged. At the start of the generation, each node drops all open attempts and applies the records, including admin commands, exclusions and epochs.

Calibration continues from the snapshot, because records lack the ballots that it counts. Commits that await ballots have lost their claims on the nodes, so only a waiver or the timeout ends their wait.
Reading those claims from the bucket for a late vote would help, and is not built.

`TestLossOfAllDisksKeepsEveryPayment -losses 20` killed 13 node processes at random moments under 32 submitters, and deleted their data. Every second time it also killed the gateway and the archiver, and deleted the nodes' witnesses.

| Of 20 losses | |
|---|---|
| Payments shown, and lost | 7,147, and 0. One cursor stayed valid throughout. |
| Certificates voided by one loss | 0 to 28, which spanned at most 0.43 s |
| Claims with a second certificate, other than after a voided one | 0, among 13,722 certificates |
| Claims, votes and rationales lost | at most the last 11.5 s |
| Time until the cluster served again, with up to 9,016 records | 9.3 to 12.5 s, of which 5 s are the wait before a halt |

The test found one bug. Once nodes read audits from the bucket, the archiver's own fallback read did too, and never learned that a claim was lost. It now sets `is_local`.

## Records stay on the nodes

The first plan evicted records too. But execution reads old ones: an amendment is checked against the terms of a claim from years ago.
A summary with "what execution needs" would have to follow every change of the rules. Lossless packing is about as small, and leaves feeds, proofs and state transfers as they are.

| Bytes for a generated decision of 976 bytes | |
|---|---|
| 256 records in one zstd frame | 166 |
| One frame for each JSON member, with digests in binary | 136 |
| Also repeated values as an index, and the ballots' times as two byte planes | 122 |
| Entropy: two digests 64, times 22, ID 8, the rest about 9 | 103 |
| The tree, from 64: only the last row of a pack is stored | 1.3 |
| The claim index, from an estimated 120: a history of one decision is only its record index | 25 |

The generator has random IDs and uniform ballot times, which is pessimistic. A restore of 301,757 real records of 4 replicas took 98 bytes for each.
Histories with several records, and commits that have waited, keep a full index row.

Decoding a pack takes 0.4 ms, and 0.8 ms on a loaded machine. The ledger estimated 0.12 ms for a replayed batch of one old claim, so four liars could have multiplied their budget of wasted time by five.
It now charges for each distinct old pack in a commit.

## 100 million decisions

`TestRestoreOfALongLog` generates each bundle when it is read, in the same process, which takes a quarter of the restore's CPU time.
Four nodes then run in that process, on hard links to the restored store.

| One run each | 1,000 decisions | 100 million |
|---|---|---|
| Restore | 0.05 s | 17 min 23 s |
| Bytes for a decision, without Pebble's write-ahead log | | 148.4 |
| Restart until ready, three times | 0.42 to 0.44 s | 0.49 to 0.61 s |
| 100,000 new claims, 2,048 at a time | 24.9 s | 24.9 s |
| 100 reads of old claims, one at a time | 0.27 s | 0.53 s |

The equal times for new claims show that latency limited that load, at 4,000 claims a second. They do not compare the capacities.
A first run, before decisions had the times of their ballots, took 16 minutes and 128 bytes.

An empty node misses the goal of 5 minutes. It must index every record before it can execute, at about 20 µs of CPU time each: JSON 5.5, packing 4, hashing 2.5, compactions 2.5, and the rest in allocation and the index.
Four cores thus need at least 8 minutes. Meeting the goal needs the index itself in the archive, and a certified digest of it, which snapshots do not have.

A second profile, of 2 million records on four busy cores, gave 27 µs: JSON 9.5, packing 8, hashing 3 and compactions 2.7. Reading, verifying, decoding and packing already run in parallel,
and five minutes on four cores allow 12 µs. Ingesting sorted index runs would save only the compactions. So the node must not touch each record:

1. Every 2²⁰ records, each node builds the packs and the sorted index rows of that range, and the next snapshot certifies their digests. This needs an encoding that no compression library can change.
2. The archiver uploads both. A restore ingests the index, 2.5 GB at 100 million, and the node votes.
3. The packs follow in the background. Until then, execution reads an old record from a peer or a bucket.

On paper, at 11 billion decisions:

| | |
|---|---|
| Node | 1.6 TB at 148 bytes, of which 0.27 TB are the index. An hour of evidence at 750 claims a second adds 73 GB. That fits 2 TB with little room, and only while most histories have one record. |
| Restart | It opens a manifest of about 50,000 files, and reads a snapshot and 34 tree rows. Nothing else grows. |
| Lookup of a new ID | The Bloom filters take 14 GB, and no longer fit the cache. It costs a read for each level, about 4, or 3,000 reads a second at 750 claims. |
| Restore | 61 hours of CPU time and 11 TB of downloads for each node, so 15 hours on four cores at best. The goal of an hour holds up to about 300 million. |

## Eviction

Each node reports the prefix of its audit log whose final bundles it has verified in every bucket. A node deletes up to the (f+1)-th highest report, less the entries that later tallies need.
The report travels in an existing message and is not ordered, because which entries a node stores affects no record.

Verifying adds half to a node's CPU time: 13 nodes used 84 s each if they verified, and 55 s if not. So the voters after the first f+1 wait longer, and find the work done unless one of those has failed.

An open commit that lacks a ballot stops the prefix, because a late voter needs its claim. Merging later votes into an evicted bundle would avoid that, but would make a vote depend on the bucket.
The price is that one old item in the queue, together with a dead replica, holds all later claims on the disks. `QuorateEvictionBlocked` fires after 30 minutes, and the log names the record and the replicas.

The first version also stopped at any rationale that the nodes had and the archive lacked. A faulty author could cause that for good, by dispersing after the archiver had asked. Up to f absent rationales in a bundle now pass.

| 20 KB rationales, two directories as buckets, `eviction_delay` of 60 s | 4 nodes | 13 nodes |
|---|---|---|
| Claims, and claims a second | 301,660 at 293 | 15,600 at 45 |
| Largest data directory, sampled every 10 s | 1.19 GB | 0.58 GB |
| One bucket | 10.2 GB | 1.5 GB |
| 200 audits of evicted claims through a gateway | median 10 ms, at most 40 ms | not run |

From the third of their six minutes, the 13 nodes stayed between 0.39 and 0.58 GB. Four cores were too few for 300,000 claims on them.

A longer run on 13 nodes, at 50 claims a second with the same settings, decided 78,180 claims in 26 minutes on four cores. Other work kept the machine's load average at 90 to 170 on 32 vCPUs, and the run was
stopped when the machine ran out of memory, so the benchmark's final checks did not run.

| | |
|---|---|
| Largest data directory, sampled every 15 s | 1.03 GB, where keeping every claim takes about 2.1 GB |
| Claims in the buckets at the end | 63,488 records, at about 102 KB each. The archiver fell behind on the saturated cores, and the directories grew with its lag, from 0.65 GB in the seventh minute. |
| 60 audits of claims among the first 39,000 records, under that load | median 0.2 s, at most 1.3 s |

In its last minute, eviction waited for a ballot that a running replica had owed for about 7 minutes, since a stall of the whole machine. Live claims could [starve late ballots](bugs/live-claims-starve-late-ballots.md), which may explain it, but that was not confirmed.
A run of 4 minutes that paused six nodes for 30 s, and one of them for 65 s, did not repeat it: that node had cast its late ballots within 20 s, eviction resumed after 60 s, and all 8,252 archived claims verified.
