# Reading claims back as fast as they arrive

## Problem

Eviction reached [about 160 claims a second](target-load.md#eviction-at-520-claims-a-second) on one machine, and about 100 on 13 machines. The first five voters each downloaded every extent singly from both buckets,
and verified both copies on one processor. At 750 claims a second, each would also have needed 160 MB/s from buckets up to 80 ms away. The [proof](archive-watermarks.md#eviction) is unchanged.

## The limit

Five nodes must each receive both copies (2 x 107 KB), and decrypt, decompress and hash one (270 KB). On an idle EPYC core the codec takes 42 µs a reply and SHA-256 0.13 ms a claim,
so a read takes at least 0.75 ms, and a claim 3.7 ms. On the machines with 4 vCPUs, the same steps took about 1.0 ms, or 5 ms a claim.

## Design

**The readers rotate by pack.** A report has up to 128 ranges beyond its prefix, and a record is covered once more than f peers' ranges hold it. The assignment affects only who reads, so no invariant depends on it.
A standby reader starts after 15 s for each rank (half of `eviction_delay`, up to a minute), counted from when it has started its own earlier packs. Readers that are all behind therefore get no help, and a dead one costs a constant lag.

| Option | Why not |
|---|---|
| The first five voters, with faster reads | One of them would need over two cores and 320 MB/s at 1,500 claims a second. |
| A prefix for each stripe of packs | The number of stripes would be part of the proof, and of a change of the voters. |
| A bitmap of packs | At a low rate, the newest pack stays partial for hours. |
| Skip silent voters in the rotation | Nodes would disagree on the readers, and a liar would still need the timer. |
| Skip the checks of votes that equal the node's own | They are about a tenth of a read, and completeness would have a second definition. |

## Changes

| Commit | Gain by itself |
|---|---|
| Read claims back in ranges of 4 MiB, and verify identical copies once | About 20 range requests for a pack instead of 512, and one decoding instead of two |
| Rotate the readers of the archive by pack, and let them read continuously | Each node reads 5/13 of the claims. In simulations with a steady load, a backlog or four faulty voters, at most five honest nodes read a record on average. |
| Decode archived rationales into a reusable buffer | Two allocations of the text were 12% of a read. |
| Write a sixth of the evicted shards again, instead of twice their size | See below. |
| Evict in one step as soon as 4,096 records are verified | Steps of 7.5 instead of 15 s at 750 claims a second, by calculation |
| Read the manifest for a claim's status only while the audit log has gaps | It was two thirds of `DescribeEvidence`, which the archiver's calls use too. |
| Verify an archived checkpoint only when it has changed | The checks took 0.7% of a core on each node. The gain was not measured. |

`archive verify` shares the first and third change, and the faster codec. On 5,459 claims and four busy vCPUs it took 16.6, 16.2 and 13.4 s of CPU time before, and 8.3, 7.4 and 6.5 s afterwards.
It now downloads eight packs for each processor, which matters only with a distant bucket and was not measured with one.

**Eviction rewrote more shards than dispersal wrote.** It copied the kept shards of the file at the cutoff to the current file, which the next eviction then had to compact too. The copies went through the writer of live shards.
`TestSteadyEvictionWritesLittle` replays 750 claims a second in steps of 15 s:

| Bytes written for each evicted byte | Files of 256 MiB | Files of 64 MiB |
|---|---|---|
| Copy up to seven times what is freed | 2.15 | 0.69 |
| Copy no more than is freed, and otherwise overwrite | 0.66 | **0.17** |

A node without eviction has four times as many shard files as before.

## Measurements

One run of the first four changes had 13 machines with 4 vCPUs, 750 claims a second and two S3 buckets. The archiver stored only about 480 claims a second, and eviction followed it at a distance of 12 to 36 s.
All nodes received the same traffic, and the largest directory peaked at 2.0 GB. The read-back took 0.31 cores on each node, which is about 1.7 ms a read and **8 ms a claim, twice the goal**.
Decompression and SHA-256 were 52% of that, the other checks and decoding 30%, the node's own records and tallies 9%, and the download 5%.

On four overloaded vCPUs at 60 claims a second, a record was read 5.5 times, because some readers took over 15 s.

## What stands in the way

- **Five decodings of each rationale.** An honest author could vouch for its own rationale alone, which takes 13 decodings instead of 65. That needs a frame for each rationale, and another proof.
- **One processor for each node.** By those figures, 13 such machines verify about 2,000 claims a second, and nine 1,400. A backlog at twice 1,500 a second needs a second processor.
- **Late ballots.** The readers of a `late_ballots` record are mostly not those of its decisions, so after an outage such a claim is read up to 13 times.
- **Disk.** A node needs 0.6 GB and 24 KB for each claim that it keeps. It keeps `eviction_delay` or the archive's lag, and about 25 s more, most of it because the oldest open tally keeps all later entries.
  With a delay of 30 s that is 1.6 GB at 750 claims a second and 2.6 GB at 1,500, by calculation. Records are never evicted.
