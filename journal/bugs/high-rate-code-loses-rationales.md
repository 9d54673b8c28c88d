# The 8-of-13 code lost rationales with six lost disks

**Found by** a model's [check of the promises](../promise-check-3.md), whose restores failed check 7b, and by a model's review of the design.

**Symptom.** Six lost or restored disks destroyed the rationales of certified decisions. The base code survives eight.

**Cause.** The [high-rate code](../high-rate-code.md) traded that margin for bytes.

**Fix.** Authors write only the base code. The choice of the code, the wait for stragglers and the repeats are deleted. Nodes still accept, read and
rebuild high-rate segments, which keep their margin of five. Fewer than five shards determine no segment, so nine lost disks remain a limit.

**Cost.** Half as many shard bytes again, and a quarter of the capacity of slow links. The 30 s promise holds there. These are alternating runs of
`quorate bench` with 13 nodes on four busy cores, and `set_network: {delay: 40ms, node_mbit_s: 10}`.

| | High-rate code | Base code |
|---|---|---|
| *Two bursts of 2,000 and 100 claims a second, 70 s, three seeds* | | |
| Shards sent per claim (KB) | 154, 166, 161 | 245, 244, 245 |
| Growth of all data directories per claim (KB) | 247, 260, 252 | 359, 355, 357 |
| Decisions a second | 58.5, 54.8, 56.8 | 42.4, 43.6, 42.2 |
| p99 of admitted claims (s) | 20.4, 20.8, 21.9 | 21.3, 22.8, 24.8 |
| Within 30 s | 100%, 100%, 99.98% | 100%, 100%, 99.93% |
| *One burst of 2,000 and 11 claims a second, 50 s, one seed* | | |
| Admitted claims | 989 | 1,134 |
| p99 and maximum (s) | 11.5, 13.0 | 18.8, 21.1 |

**Test.** `TestRepliesOfAHealthyCommitteeSurviveEightLostDisks`.
