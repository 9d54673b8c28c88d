# Exports and audits in bulk

## Problem

`export --claims` read 95 decisions a second, and its verification about 1,200. The goals were 2,000 and 5,000, and 500 audits a second.
`scripts/time-audits.sh` measures all three. Every figure here is from 13 nodes on four cores of a busy machine.

## Rooflines

| Path | Work for each decision | Floor on four cores |
|---|---|---|
| Export | 23 KB of JSON, encoded once and scanned twice, and about 130 hashes on each side | about 0.3 ms, or 13,000 a second |
| Verification | That JSON decoded and encoded again, and the same hashes | about 0.25 ms, or 16,000 a second |
| Audit, with segments of 800 KB | 13 times: fetch 4 shards, and decode and hash half a segment | about 20 ms, or 200 a second |
| Audit, if one reply could be read alone | 13 reads of 7 KB, and 285 KB of JSON | about 5 ms, or 800 a second |

## Changes

| Change | Gain |
|---|---|
| Binary batches of 16 audits from the best f+1 nodes, pages of 512 records, and lines that the command copies undecoded. These were measured together. | Export: 92 to 940 a second. A JSON reply cost 450 KB of its node's budget of 64 MB a second, which was the limit. |
| The cache of opened blocks holds 32 MiB instead of 32 blocks. | Export: 1,500 cold and 1,930 warm. The nodes' CPU time fell from 2.0 ms to 0.9 and 0.5 ms. |
| The size of a line is estimated instead of encoded. | Export: 1,970 cold, in one run on a later build. |
| Lines are verified in parallel, and each block's signature once. These were measured together. | Verification: 1,030 to 5,300 a second. The CPU time fell from 1.6 to 0.6 ms. |
| A node asks f+1 holders instead of a quorum, and allocates the decoded segment once. | Audits: 104 to 69 ms on the nodes, on different data. A withheld reply takes one more round trip. |
| A segment is decoded in chunks, and only up to the reply. | Audits: 58 ms to between 46 and 52 ms. |

## Results

These are three alternating runs with `RATE=400 DURATION=10s AUDIT_COUNT=400`. The archiver of the new build shared the cores.

| A second | Release | Now |
|---|---|---|
| Export | 95, 97, 95 | 1,464, 1,232, 1,663 |
| Verification | 1,441, 965, 1,234 | 3,241, 2,639, 4,297 |
| Audits in random order | 58, 43, 56 | 56, 55, 58 |

The export now spends most of its time in the gateway, which encodes each page on one thread.

**Audits miss the goal.** Segments grew fourfold at this rate to save CPU time on each claim, and the changes above only made up for that.

| Design | Result |
|---|---|
| Segments of at most 512 or 256 KiB | `BenchmarkDisperse` at 4,000 a second took 260 to 316 and 257 to 329 µs for each reply, against 225 to 252. That is about 0.7 ms for every claim, audited or not, so it was dropped. |
| A cache of decoded segments | Not built. It cannot help audits in random order, and it would keep erased replies. |
| An index of the replies after a segment's body, and reads of byte ranges from the data shards | **[Built later](speed-goals.md#audits-in-random-order).** It is what separates the two floors above. |
