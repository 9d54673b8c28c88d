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

## Retention and vocabularies

A holder cannot see which vocabulary a segment uses, because only shard 0 has the header. Decoding the oldest
kept segments would let an unavailable one block retention, and a fixed margin would keep data that the admin
has ordered deleted. A vocabulary's segment is instead numbered with the time at which its author stops using
it, so one comparison decides for every segment.

## Direct I/O

Commit `38631f8` removes direct I/O and nothing else, so that it can be measured against its parent.
