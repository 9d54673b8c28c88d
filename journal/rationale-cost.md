# The cost of a rationale

## Problem

The path from the model's reply to the durable shard took about 500 of the 820 µs that a node spent
on a claim. A profile with the kernel included (`perf record -a -g -e cpu-clock`, `capacity.yaml
--rate 2000`) had two large items: zstd at 18% of all samples, 14% of them in its match search, and
the allocation of page cache for shard files at 7%. The goal was half the cost with no more bytes.

The machine is a virtual one with 32 AMD EPYC vCPUs. Unless stated, other jobs were using it.

## Result

`capacity.yaml --rate 2000 --duration 15s`, three alternating runs with fresh seeds and a load
average of 25 to 61. Runs this short include the start and the drain, which the changes do not affect.

| build | node CPU, ms per claim | disk, KB per claim | shards sent, KB per claim |
|---|---|---|---|
| before (`05e495a`) | 14.5, 13.5, 13.7 | 392, 396, 387 | 235 |
| direct I/O alone (`fe8c2da`) | 13.2, 12.8, 13.4 | 380, 395, 393 | 235 |
| vocabulary alone | 12.4, 12.5, 12.8 | 323, 324, 322 | 170 |
| both (`824a005`) | 11.4, 13.0, 12.0 | 323, 322, 322 | 170 |

By the profile the path now takes about 310 µs, so **the goal of 250 is missed**.

## Direct I/O

Shards are written once and rarely read, so they bypass the page cache. The store's writer fell from
11.3% of the profile to 2.2%, with the smaller shards. Part of that is particular to a virtual machine, in which the first
use of a page faults on the host. A group rewrites the partial last block instead of padding it,
because a group at 11 claims/s has about 2 KB.

Thirteen services on one ext4 file system lost power three times while dispersing, at three
rates. With repair off, each of the 21,663 acknowledged segments then had at least 12
intact shards, and 499 sampled replies, the last 299 among them, were rebuilt. That fault keeps
completed direct writes, so only the in-memory crash tests would notice a missing fsync.

## A vocabulary instead of a match search

On prose, zstd finds about one short match per word, and pays for each with a mispredicted branch.
A table lookup per word gives the same information. The text is cut before each space or
punctuation mark and after 8 bytes, so that a token is one integer. The 128 most frequent tokens
become one byte, and the others two. First bytes are Huffman-coded, and unknown tokens go to zstd.
The vocabulary is stored like the dictionary that it replaces.

Each cell is µs per 20 KB and the ratio: one thread, the median of 11 passes, on 20 KB pieces that
the sample did not include. Times vary by 30% between rows. The sample is 1 MB, or half of a short text.

| text | zstd, 100 per segment | vocabulary, 100 | zstd with dictionary, 1 | vocabulary, 1 |
|---|---|---|---|---|
| simulated replies | 104, 2.68 | 44, 3.73 | 119, 2.75 | 61, 3.61 |
| Python manual, paragraphs only | 138, 2.86 | 63, 3.34 | 99, 2.87 | 58, 3.21 |
| King James Bible | 92, 2.88 | 39, 3.57 | 103, 2.91 | 55, 3.48 |
| Newton, *Opticks* | 135, 2.84 | 77, 3.32 | 105, 2.91 | 75, 3.25 |
| Twain, *Tom Sawyer* | 115, 2.31 | 71, 2.81 | 155, 2.38 | 90, 2.70 |
| Debian Reference, with tables and commands | 94, 2.65 | 78, 2.63 | 146, 2.68 | 112, 2.57 |
| the same in German | 128, 2.68 | 108, 2.62 | 149, 2.71 | 168, 2.49 |
| the same in Japanese | 121, 2.67 | 186, 2.67 | 144, 2.71 | 202, 2.33 |
| Node.js API reference, Markdown | 125, 3.77 | 103, 2.88 | 96, 3.78 | 97, 2.83 |

English prose takes 14% to 19% fewer bytes in large segments. The simulator's 28% overstate that,
since its text has few words and no repeated phrases. No replies of a real model were available.

The last two rows were a regression, which a review found. The builder now packs a held-out quarter
of its sample both ways and keeps zstd where it is smaller. What remains is the loss of the
dictionary for such text at low load: 3.33 instead of 3.78 for the Markdown, and 2.33 instead of
2.71 for Japanese. I accepted that to avoid a third format.

| variant | result |
|---|---|
| zstd instead of Huffman on the codes | 102 µs against 61 on simulated replies for 6% fewer bytes; 0 to 2% fewer on English prose |
| only tokens that occur twice | up to 6% more bytes, and no faster |
| a delimiter bitmap, one merged table, separate passes, no bounds checks | none beat the plain loop in a loaded cluster, with the variants taking turns segment by segment |
| reading the tables once before each segment | 1.4% of the profile against 1.6%, on a fifth of the segments; too little to keep |

## Smaller changes

| change | effect |
|---|---|
| No parent context per attempt, no regular expression for the payout, no `fmt` in the simulator | 73 and 75 µs per attempt became 63 and 65, in a voter alone with 200-byte rationales |
| Segments 50 ms apart instead of 25, with a burst of 8 | `BenchmarkDisperse` at 500 claims/s: 476, 442 and 485 µs per reply became 344, 337 and 354. Its p50 rose from 24 to 41 ms, and its p99 from 59 to 78. Below 20 claims/s a reply rarely waits. |
| Word tables of the simulator without repeated entries | 5.0% of the profile became 4.4%, in one pair of runs |
| Unrolled or two-pass prose generator | No gain; dropped |
| Growing a voter's stack once, early | At most 4% of an attempt, for twice the stack memory; dropped |

## At 11 claims/s

Nothing here was worth keeping. Cores of the whole cluster, in three alternating runs of 20 s on a
machine with 8 vCPUs and nothing else. "Scattered" has model latencies from 0.1 to 1.5 s.

| variant | `overhead.yaml` | its p99, ms | scattered | its p99, ms |
|---|---|---|---|---|
| kept | 3.52, 3.25, 3.13 | 165, 150, 132 | 4.29, 4.38, 4.16 | 148, 150, 121 |
| 128 KiB of zeros ahead, so that most fsyncs write no metadata | 3.51, 3.31, 3.10 | 174, 163, 132 | 4.17, 4.39, 4.21 | 161, 140, 127 |
| that, and only the last quorum gets a shard at once (commit `74bc69e`) | 3.22, 3.26, 3.05 | 161, 151, 152 | 4.07, 3.96, 4.31 | 185, 136, 162 |

I expected 7% from sending 28% fewer shard messages and got about 4%, with a longer tail. Fsyncs
20 ms apart instead of 10 changed the CPU of `BenchmarkDisperse` by +5%, −7% and −19%, and
doubled its p99 to 37 ms.

## What remains

Shares of all node CPU at 3,200 claims/s and 7.8 ms per claim, where 1% is 6 µs per claim and node:

| work | share |
|---|---|
| simulated model | 9.3% |
| canonicalizer, own check, contexts, stack growth | 9.9% |
| tokens, Huffman, zstd on literals | 12.9% |
| SHA-256 of the reply, and of each shard at its author and its holder | 6.5% |
| Reed-Solomon, shard decoding, other | 4.5% |
| shard files | 2.3% |
| gRPC and TLS, estimated by bytes | 6% |

That is about 310 µs. A holder could skip its hash (1.8%), but it is the only check of a shard that
was corrupted in its author's memory, before the holder counts toward the quorum.

## A second attempt, on the text that compresses 2.8 to 1

Nothing here was kept. Each cell is the best of 15 or more passes for a 20 KB reply, on one thread.

| variant | simulated replies | Python manual | *Tom Sawyer* |
|---|---|---|---|
| tokens without a branch on literals, against the plain loop, in µs | 41 against 38 | 34 against 26 | 46 against 31 |
| splitting, lookup and output as three passes | 47 against 30 | 46 against 24 | 50 against 27 |
| Huffman instead of zstd on the literals | 20 µs less, 2% more bytes | 9 µs less, 10% more | 12 µs less, 3% more |

Splitting alone takes 25 µs, because each token's start depends on the previous token's length. The last variant
pays only on the simulator's text. Reed-Solomon and the shards' hashes together take 11 to 23 µs.

A sample of 4 MiB instead of 1 saves 3% of the bytes on the Python manual, 2% on the King James Bible and 5% on
simulated replies. It makes each vocabulary three to four times as slow to build, and the simulator would overstate its gain, so I left it.
