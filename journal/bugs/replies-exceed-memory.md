# Large replies and claims exceeded the documented memory

**Found by** an independent tester of the limits, a model. The developer found the archiver's part.

**Symptom.** With 9,000 calls in flight, replies of 200 KB and no quorum, a node passed 3,100 MiB. An archiver with a limit of 3 GiB passed 4,600 MiB when the replies of a backlog grew from 20 to 250 KB.

**Cause.** The bound on waiting replies stopped only admissions, and each reply kept its shards too. A call kept up to 13 times its claim. The archiver sized a fetch by the previous rationales.

**Options.** Nothing states the size of a reply before it arrives.

| Option | Why not |
|---|---|
| Reserve 256 KiB for each call | 25,000 calls would need 6 GiB. |
| Reserve the mean size | A cold node has no mean, and claims can change it. |
| Cancel a call, or stop reading it | That selects the short samples. |

**Fix.** Every stage has a bound in bytes, and none drops an answer.

- Requests over 16 KiB, partial responses and waiting replies share 192 MiB. The rest goes to an unlinked file, under a key of the process. A request is freed as it is sent.
- 16 MiB of them are encoded or decoded at once, and a save takes 16 MiB. Dispersal takes 48 MiB of live replies and 24 MiB of late ones.
- A tally counts twice the bytes of its claim beyond 4 KiB. Calls have the same budget, because they can outlast their tallies.
- With `stream`, a tally counts 88 KiB instead of 56. A stream over HTTP/2 took 87 KB, so 28,000 of them reached 2,700 MiB. It now takes 16 KB less.
- An archiver's fetch stops at 120 MiB, and continues in parts that fit the largest replies.
- A gateway's collector now knows three quarters of the machine's memory.

Peak resident memory in one run each, without a cgroup:

| Process and load | MiB | Documented |
|---|---|---|
| Node, the case above | 1,790 | 2,048 |
| Node, 6,000 streams of 200 KB | 1,769 | 2,048 |
| Node, the 20,363 streams over HTTP/2 that it admits | 1,788 | 2,048 |
| Node, the 6,271 claims of 64 KB that the ledger admits | 1,701 | 2,048 |
| Gateway, four tokens that fill both pools of bodies with such claims | about 1,900 | 4,096 |
| Archiver, the case above on 13 nodes, in three runs | 1,164 to 1,211 | 4,096 |
| Archiver, a backlog of only large replies and claims on 4 nodes | 2,280 | 4,096 |

**Cost.** A stall writes its excess twice, to that file and to the saved answers. If the disk is full, it stays in memory. A GiB admits 6,000 claims of 64 KB instead of 18,700, and 11,900 with streams, so 25,000 of those need a `GOMEMLIMIT` of 2.1 GiB.

**Not measured.** Over 10,000 connections of HTTP/1.1, any of them with TLS, and an archiver's backlog of large replies that compress badly. Its window of packs still follows the previous sizes.

**Test.** `TestRepliesDuringAStallStayWithinTheirBoundsAndAllVote`, `TestLargeClaimsUseTheCapacityUntilTheirTalliesClose`, `TestCallsThatOutlastTheirTalliesStayWithinTheMemoryLimit`,
`TestStreamsLowerTheBoundOnOpenTallies`, `TestBuffersKeepTheirContentWithinTheLimit`, `TestFillStopsAtItsLimitAndContinuesLater`, `TestABuildThatMeetsLargerRationalesFetchesThemInParts`.
