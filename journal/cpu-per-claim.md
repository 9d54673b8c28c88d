# The CPU time of a claim

## Problem and result

Thirteen nodes on 32 cores should use 30% less CPU per claim than `4aa2214`. **The target is missed: the cost is
unchanged.** Three changes save about 12%, and the other changes since that release add about as much.

These are three alternating runs of `capacity.yaml` with fresh seeds, on a virtual machine with 32 AMD EPYC vCPUs and
nothing else. Its host was busy, so only figures of one table compare. No run had a violation or an undecided claim.

| `--rate 4500 --duration 28s` | `4aa2214` | `5b4daa0` | `5b4daa0` without the three changes |
|---|---|---|---|
| node CPU per claim, ms | 15.8, 12.7, 13.1 | 13.1, 13.7, 12.5 | 14.6, 14.9, 16.8 |
| decided/s | 1,820, 2,321, 2,228 | 2,341, 2,138, 2,300 | 2,078, 1,905, 1,730 |
| p99, s | 9.5, 9.5, 8.5 | **13.6, 13.2, 15.8** | 13.9, 15.2, 14.6 |
| payable | 99.8% | **95.6% to 95.8%** | 95.8% to 96.0% |
| written to the device per claim, KB | 221, 227, 233 | **262, 265, 264** | 263, 268, 271 |
| shards sent per claim, KB | 145, 149, 155 | 147, 145, 144 | 149, 148, 149 |

| `--rate 2500 --duration 25s` | `4aa2214` | `5b4daa0` | `5b4daa0` with `batchingVoteRate = 1250` |
|---|---|---|---|
| node CPU per claim, ms | 11.6, 10.4, 10.5 | 10.9, 10.8, 11.0 | 10.8, 11.3, 10.2 |
| decided/s | 2,406, 2,411, 2,370 | 2,471, 2,300, 2,282 | 2,101, 2,254, 2,413 |
| p99, s | 7.8, 7.0, 5.6 | 5.9, 7.7, 7.0 | 10.2, 8.8, 6.5 |
| written to the device per claim, KB | 219, 218, 218 | 260, 261, 260 | 269, 269, 255 |

The causes of the figures in bold were not investigated. The runs did not record held commits apart from aborts.

## Each change alone

Runs differ by 10% or more, which hides any single change. So each node of a cluster drew its own random switches,
and the logarithm of its CPU time over 9 s at 2,000 claims/s was regressed on the switches and the run. Series of four
to six runs gave standard errors of 0.6% to 0.9%. The method misses what a change costs or saves the other nodes.

| change | CPU time of a node, in each series | choice |
|---|---|---|
| Tokenizing with AVX-512, 16 tokens at a time | −5.5% | Kept. It writes the same bytes in 9 instead of 36 µs per 20 KB. Other processors keep the scalar loop. |
| Transparent huge pages for the heap | −4.6%, −5.9% | Kept. `deleted-optimizations.md` could not resolve this gain. One run at 11 claims/s had 15 MB more resident. |
| `GOMAXPROCS=4` instead of 7 in a local cluster | −6.6%, −5.9% | Kept. It gains nothing on separate machines, and its effect on restarts was not measured. |
| Huffman coding of the literals without zstd's search | −2.6%, −2.6% | 2.7% more shard bytes, and more on real prose. |
| One ledger worker for 1,024 elements instead of 128 | −2.6%, −1.7% | The executor's wall time limits separate machines. |
| Shard fsyncs 25 ms apart instead of 10 | −1.6%, −2.3% | It would use up the slack of `timing.MaxDelay`. |
| Waking the executor 2 ms after a vote | −1.5%, −0.1% | Too small, like all below. |
| Prefetching the text in the tokenizer | −1.2% | |
| At most one step of the executor in 10 ms | −0.9% | |
| One system call for the TLS records of a write | −0.4% | |
| Hedge timers at multiples of 20 ms | −0.4% | |
| No survey of missing shards, as a bound | −0.4% | |
| Profile-guided optimization | +0.8% | |
| Buffer pools that do not clear | +1.3% | |
| `GOGC=900` and `GOGC=100` instead of 400 | +3.5%; +5.4%, +6.7% | |

## What remains

This is `perf record -g` of all nodes at 1,600 claims/s on a busy machine, with the tokenizer and before the other two
changes. The kernel has 20% of the samples, and SHA-256 has 6%.

| work | share | largest parts |
|---|---|---|
| executor and its workers | 24% | checking votes 5%, evaluating tallies 4% |
| voter | 15% | simulated model 5%, canonicalizer 2%, the reply's hash 2% |
| compression and erasure coding | 12% | tokens 4%, zstd 4% |
| gRPC, TLS and TCP | 12% | |
| orderer and checks of peers' messages | 10% | signatures 3%, block log 2% |
| scheduler | 8% | |
| delivering, checking and storing shards | 7% | |
| reads | 4% | |
| survey, collector and all else | 8% | |

No single remaining cost was found that can be cut by 5% of the whole. Hashing several buffers at once and precomputed
signature tables might save about 3% each, and were not built, because both need cryptographic code of our own.
