# The costs that remain at capacity

## Problem and result

After [the split](stages.md), a claim cost as much CPU time as in `4aa2214` and wrote 18% more bytes. Restarts, catching up and large committees
missed their targets. **The restart target is now met. Those for CPU time and capacity are still missed, and neither figure has moved.**

These are three alternating runs of `capacity.yaml --rate 2500 --duration 25s` with fresh seeds, on 32 AMD EPYC vCPUs without AVX-512. None had a violation.

| Measure | `4aa2214` | `4baa4b1` |
|---|---|---|
| CPU time per claim of all nodes, ms | 10.4, 10.2, 10.2 | 10.6, 9.9, 9.9 |
| Written per claim, KB | 220, 223, 219 | 246, 243, 244 |
| p99, s | 5.0, 5.0, 5.1 | 6.3, 5.8, 5.8 |
| Nine restarts of `scale/restart-loaded`, s | | 1.3 to 3.9 |

`11169f5` ran once on 13 machines with 8 vCPUs, offered 6,000 claims a second for 120 s. It decided 5,370 a second with a p99 of 14.7 s, and refused 7%.
The machines were stopped before the client's final check, and `4aa2214` did not run on them.

The median node used 816 µs per claim, and 991 µs with the overlay network. The roofline is thus 8,070 a second, and the run reached 67% of it.
The same work took 691 to 1,037 µs, depending on the machine. Three executors stopped at 4,800 to 5,150 a second with one or two cores idle.
Their votes came 26 s late, so every tally stayed open until its expiry, and all nodes reached their memory limit.

## Each change alone

Whole runs differ by more than any one change, so the figures are shares of a profile, or results of a package's benchmark on a busy machine.

| Change | Effect | Choice |
|---|---|---|
| Tokenizing with AVX2 | 24 µs per 20 KB, against 45 for the portable loop and 16 for AVX-512. Without AVX-512 its share fell to 6.8%, from 9.6% and 14.5% in two profiles. | It replaces the longer AVX-512 code, which `47b12c3` removed. Processors that have both lose about 1%. |
| Prefetching tallies before checking and evaluating votes | Each step takes a fifth less, which is about 2% of a node. | Kept. |
| Compressing archived blocks beside the executor | `BenchmarkExecute/large-commits` took 9% less wall time. That version published ballots before their entries were stored, which a test caught. The correction overlaps less, and was not timed. | Kept. |
| Compressing the block log | 260 KB per claim became 245, for 0.8% more CPU time. | Kept. |
| Restoring which tallies begin a history | It moves or removes 14% of the executor's work in the first 2 s of a replay. | Kept. |
| Snapshots twice as often with many open tallies | It shortens a replay, but snapshots took 1.7% instead of 0.7% in the run above, where executors were behind. | Replaced by `ExemptTallyCount`, which halves the interval at 30,000 tallies and takes a seventh off at 110,000. |
| Verifying signatures with tables of our own, in `a55977f` | 32 instead of 68 µs. | Removed, because cryptography belongs in a library. |
| Verifying them with curve25519-voi | 33 instead of 64 µs. | Kept. Tests compare it with `crypto/ed25519`, also on points of small order. Its last upstream commit is from 2023. |
| Counting signers before searching for a quorum, and hashing each subtree of the shards once | About 2% each of a node among 49. | Kept. |
| Huge pages for 4 GiB of the heap instead of 1.5 | −3% and +2%, with the nodes swapped between two runs. | No gain. |

Two ideas were not built:

- Verifying a commit's batches during the previous one would save 3 of about 94 µs of the executor's wall time, by the profile. That work already runs on all cores.
- Storing a block once would save the other 24 KB and about 1% of the CPU time. The archive would have to keep the files of the block log, with
  every byte that a Byzantine author adds, or a round would need a second fsync again.

## The final profile

This is the run on separate machines, where 1% is 8 µs per claim. Each sample counts once. The possible gains are estimates unless they link to a measurement.

| Cost | Share | Can it lose 5% of the whole? |
|---|---|---|
| Compressing replies: tokens 6.4%, entropy coding 6.3% | 12.7% | No. The tokenizer is in assembly, and Huffman coding alone [saves 2.6%](cpu-per-claim.md) for more permanent bytes. |
| The executor's serial work | 9.6% | No. Its largest parts are emitting 1.8%, admitting 1.6%, closing 1.5% and the view 1.0%. Sharding them by history would raise the rate, but save no CPU time. |
| The goroutines, timers and hedge checks of ballots | 9.3% | About 3%. It was 7.1% before the first call had a goroutine of its own, which lets it outlive its ballot. |
| Garbage collection, with assists | 8.3% | **Perhaps, in an overload.** The heaps were at their limit of 4 GiB. Within capacity it takes 1.9%, and a higher `GOMEMLIMIT` was not tried. |
| The network: system calls 3.4%, gRPC 3.4%, AES 1.4% | 8.2% | No. A transport of our own could remove only a part of gRPC's share. |
| Pebble and value files 5.0%, MinLZ 2.2% | 7.2% | About 1%, by storing a block once. |
| The simulated model | 6.6% | It is no part of a real node, so a cheaper one would gain nothing. |
| Evaluating tallies 3.5%, checking votes 2.9% | 6.4% | No. Votes that name a claim by index would save a lookup of about 1%, but would no longer be evidence by themselves. |
| The scheduler | 5.3% | No. [Three kinds of batching](cpu-per-claim.md) gained at most 1.5% each. |
| Coding, delivering and storing shards | 4.7% | |
| SHA-256 of replies and shards | 4.2% | |
| The checker, which already runs once for each distinct form of a vote | 3.3% | |
| Point reads | 2.9% | |
| Surveys, parsing claims, the orderer, the canonicalizer and snapshots | 1.7% to 2.3% each | |

These estimates add up to less than half of the 36% that 520 µs would need. For the rate, the next step is a node that stops asking its model
while its votes cannot arrive before the expiry. The three slow nodes spent over 40% of their CPU time on such ballots.

## A node that catches up

Its peers heard it at once, so every decision that it could contest waited for it, unless it had been absent before. Its status now says that it is catching up,
and it stays unreachable until it is ready. A Byzantine replica gains nothing, because it could as well be silent.

One node was killed for 10 s at 3,000 claims a second, in one run of 36 s for each row. On one machine the replies had 200 bytes.

| Machines | Build | p99 | p99 of the first claims | Ready after |
|---|---|---|---|---|
| One | `1438ca1` | 6.5 s | 6.0 to 6.3 s | 15.8 s |
| One | With this change, the tables and the compressed log | 6.2 s | 5.7 to 5.8 s | 8.1 s |
| 13 | `11169f5` | 6.2 s | 6.1 s | 10.4 s |

An earlier p99 of 9.9 s on separate machines, beside 50 audits and an export, was not reproduced, and these runs had no audits. So this change
may not be its only cause. Around the kill, about 2% of the claims still wait up to 10 s, as they do if the node stays dead: a weaker outcome awaits an unreachable replica for a window.

## Restarts

A replay on the shared machine executes about 6,000 claims a second while 3,000 arrive, and its snapshot was up to 14,000 claims old. Before the last two changes
that concern it, 14 of 15 restarts took 2.1 to 4.9 s, and one 7.4 s. In a further run the host was so busy that a replay barely kept up, and restarts took 8 to 19 s.
The target therefore holds only on a machine with spare CPU time.

## Large committees

With 49 replicas, four to a machine and 2 vCPUs each, the service added 0.63 and 0.54 s at the p99 of all claims, in two runs of 20 s. The target is 0.5 s.
On one machine, signatures now take about 16% of a node, against 38% on separate ones before. Sending and receiving the messages of all pairs takes a third.
