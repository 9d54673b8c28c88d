# Fewer shard bytes, faster rebuilds and retention

## The code

Shards were three quarters of a claim's stored bytes, because any 5 of 13 rebuild a segment. That much parity
is needed only when just 9 holders acknowledge.

| option | stored per compressed byte, with 13 and with 9 holders | judgement |
|---|---|---|
| 8 of 26, with second shards sent on demand | 1.63, 2.25 | Two shards per holder complicate the index and repair. Not built. |
| **8 of 13, repeated as 5 of 13 after a timeout** | 1.63, 1.8 | One optional field. The degraded path is the old one. |
| 9 of 13 | 1.44, 1.8 | Needs all 13 acknowledgements, so one slow node ends the gain. Not built. |

The price is that a high-rate segment survives 5 lost disks instead of 8, and that a vote waits for the
twelfth fsync instead of the ninth.

`capacity.yaml --rate 200 --duration 20s`, three alternating runs with fresh seeds. The builds differ only in
the choice of the code. The load average was above 100 on 32 cores, so only the bytes mean anything.

| KB per claim | base code only | high-rate code | change |
|---|---|---|---|
| shards sent | 236, 234, 236 | 149, 148, 149 | −37% |
| growth of the data directories | 326, 333, 338 | 246, 240, 245 | −27% |
| written to disk | 365, 382, 393 | 303, 291, 301 | −22% |

**The goal of 35% fewer written bytes is missed** by this change alone. About 140 KB of what remains are
not shard data. With 9 of 13 the shards would shrink by another 18 KB.

## Saturation

On saturated processors the high-rate code was hardly used. I logged the ninth and the twelfth acknowledgement
of 15,000 segments in each of two runs of `capacity.yaml --duration 50s`, with 13 nodes on 8 vCPUs.

| | 600 offered a second | 1,500 |
|---|---|---|
| time of the quorum, p50 and p99 in ms | 142, 861 | 168, 1,198 |
| from there to the twelfth holder | 109, 889 | 153, 2,001 |
| late, with the quorum's time again and at least 150 ms | 24% | 31% |
| late, with at least 1 s | 0.5% | 8% |
| late, with 3 times the slowest quorum of 10 s | 0.1% | 0.1% |
| bytes in the high-rate code, when each miss selected the base code for 2 s | 15% | 7% |

A long fixed timeout would let faulty holders delay every vote. Additional parity for a late segment would have
cost an estimated 17 KB a claim at these shares, and a second shard per holder in the index and in repair. The timeout
now grows only with the time by which a recent *quorum* exceeded 250 ms, which faulty holders cannot cause on a timely network.
The author returns to the high-rate code at the first timely segment, and a debt bounds the repeats.
In the same run at 1,500 a second, 97% of the bytes then used the high-rate code, and the shards sent fell from 227 to
148 KB a claim. That build also had direct I/O; by the log, the old timeout would still have missed 14% of its segments.
Just below saturation, where quorums are timely and single holders are not, the share was 91%.

**My first version was unsafe**, as a review found. After one pause, two faulty holders could hold one honest dissent
for 3 s, beyond its answer window. Each reply now has a due time, from which it needs only a quorum.

## Rebuilding an empty disk

The fixed limit of 8 MiB/s is gone. Twelve batches run at once from the holders that answered fastest, each
batch inverts its matrix once, and the index answers a run of segments with one scan.

`go test ./internal/node/rationale -run '^$' -bench Rebuild -benchtime 100x` runs all 13 replicas in one
process on one disk, without claims. Its time includes the start. The load average was 40 to 80.

| segment | MiB/s | an earlier run of 150 MiB with 8 batches |
|---|---|---|
| one reply, as at 11 claims/s | 34, 30, 11 | 30 |
| 100 replies | 43, 41, 44 | 71 |

**The goal of 100 MiB/s was not reached** on that machine. It means downloading 800 MiB/s, and with one reply
per segment verifying 750,000 shards a second. The runs used 3 to 7 cores, for the holders too.

### After a profile

SHA-256 was 30% of the rebuilding node, because it hashed 21 shards for each that it wrote. It now takes most of its
proof from a downloaded shard, and hashes about 10. The other steps are one run each on an idle machine with 32 vCPUs,
after 20 s at 2,500 claims a second. The rate is that of the steady part, at 11 claims a second.

| build | MiB/s |
|---|---|
| less hashing (`4cda922`) | 74 |
| also direct reads, which cover neighbouring records, and reused buffers | 105 |
| also 20 batches at once instead of 12, a window of 64 MiB and fewer allocations | 120 |

Three runs of `scale/shard-rebuild.yaml --duration 85s` at `6437ffd` rebuilt 647, 632 and 821 MiB at **118, 64 and
147 MiB/s**, from the first shard to the last. During the slow run the virtual processors waited 975 s for their
host, against 670 and 40 s in the others. The holders share one disk there, which reads 8 bytes for each that is rebuilt.

**Shards of single replies still miss the goal**, and a cluster at 11 claims a second writes only those.
`BenchmarkRebuild` with 300 iterations and `GOGC=400` gave 52 MiB/s on 32 vCPUs and 58 on 8, in one run each. It used
6 to 8 cores, the holders included, and an earlier profile had no dominant item. I suspected the sources'
repeated index lookups under the rebuild's lock, but they take about 1% of the time, and moving them gained nothing.

## Retention and vocabularies

A holder cannot see which vocabulary a segment uses, because only shard 0 has the header. Decoding the oldest
kept segments would let an unavailable one block retention, and a fixed margin would keep data that the admin
has ordered deleted. A vocabulary's segment is instead numbered with the time at which its author stops using
it, so one comparison decides for every segment.

## Direct I/O

Commit `38631f8` removed direct I/O, and `647becf` restored it. On separate machines the first use of page-cache
memory took 65 of a node's 790 µs per claim. These are two runs of 1,000 fsynced writes of 512 KiB on a busy virtual machine:

| mode | CPU µs per 12 KB, which is one claim's shards |
|---|---|
| page cache | 317, 87 |
| page cache, dropped after each fsync | 21, 24 |
| **direct** | 8, 10 |

The writer fell from 13% of a node's profile to 4%, while the shards shrank by a third.
