# A certified DAG

## The problem

On the uncertified DAG of `bec2ce3`, an honest node referenced blocks that only it held, and its peers
pulled them. Four replicas could steer those pulls: 16 KB/s of decoy blocks pushed 29 of 30 claims past
30 s, third versions of a block halted ordering for 77 s, and excluded replicas pinned 2 GiB. The
surplus bound, the penalties and the fetch back-off of [consensus.md](consensus.md) each closed one hole
and opened another.

## The two candidates

Commit `7e79451` holds `internal/sim/orderingcompare`. It runs the production core and a prototype after
Starfish, which pushes headers with their unknown history and shards of payloads, and keeps the old
commit rule. Both have 40 ms rounds, 1 Gbit/s links, 2 ms for an fsync, 60 µs for a message and 40 µs for
a signature. The figures are from one deterministic run each of `go test -compare`, with the budget per
round that is described below. Latency runs from an item's submission to its execution, as median and
maximum in ms. Traffic is that of the busiest honest link in Mbit/s.

| Four Byzantine replicas | Certified, one site | Headers, one site | Certified, 3 sites 80 ms apart | Headers, 3 sites |
|---|---|---|---|---|
| None | 68, 78; 2.4 | 144, 155; 37 | 220, 263; 1.3 | 203, 227; 33 |
| Silent | 81, 116; 1.8 | 170, 214; 17 | 284, 441; 0.9 | 346, 441; 10 |
| A different block for each peer | 82, 116; 2.0 | 497, **762**; 151 | 299, 459; 1.0 | 660, **993**; 120 |
| Blocks of 190 KiB shown to few | 163, 227; 300 | 150, 291; 376 | 501, 640; 104 | 290, 530; 226 |
| Undecided slots, with the worst leader delay | 312, **664**; 11 | 171, 301; 32 | 575, **1,135**; 1.8 | 378, 585; 18 |
| Payload capacity on 100 Mbit/s, no faults | 10.4 MB/s | 3.3 MB/s | 7.8 MB/s | 2.0 MB/s |
| Modelled cores, no faults | 0.80 | 0.51 | 0.37 | 0.45 |

The expectation was that the certified DAG would win on the worst case. It did not: that is a tie, and
pushing history heals a split slot sooner than a fetch does. The attacks are scripted, so both maxima
are lower bounds. The CPU model also flatters the prototype, which pays for one signature a message
and for no erasure coding.

The certified DAG won on the other criteria. The prototype has no bound on equivocating headers, which
was the original problem. It needs 37 Mbit/s without any fault, so a node capped at 10 Mbit/s could not
follow. Its 315 lines have no garbage collection, budgets or recovery. The complete certified core had
1,067 lines, against 1,678 for the old core with its elision of parents.

## The cost of a round

These are counts for each node in a healthy round. Only the last row was built.

| Design | Broadcasts | Signature checks | Remark |
|---|---|---|---|
| An acknowledgement to each author, who broadcasts the certificate | 3 | 128 | 5 ms a round, or 1.7 cores for the cluster in signatures alone |
| Bracha's broadcast over authenticated channels, batched | 3 | 12 | It has no transferable certificate, so a node cannot catch up from one peer, and it needs a third fsync. |
| One signed acknowledgement of the whole round, broadcast | 2 | 20 | Two message delays. Signatures are checked only when they complete a certificate. |

That is about two rounds of the old design, so the interval went from 20 to 40 ms. A block commits with
the certificates of the next round, and not two rounds later, which recovers most of the latency.
Bullshark's rule would commit only a leader that soon, and every other block a round later.

Unique blocks made parents, positions and fetch requests bit masks. An empty block has about 100 bytes
instead of 600, and the elision codec was deleted.

## What failed

- **A budget per round.** The first budget allowed each author 2 MiB, and then 1.25 MiB, in 8 rounds. It
  needed no clock, but it shrinks when load slows the rounds: by calculation, rounds of 200 ms would
  have left votes and submissions together under 1 MB/s. Token buckets replaced it. A receiver now
  delays its acknowledgement instead of refusing the block.
- **Asking every blocked author at once.** Blocks shown to five honest nodes reach the other four five
  times. Requests are now spaced by the size of recent rounds.
- **A fixed delay before a fetch.** Four nodes capped at 10 Mbit/s stayed 11 commits behind after a
  burst. Their streams were skewed by queueing, so they asked every peer for certificates, and those
  800 KB/s kept the queues full. With a spacing that follows the delay of f+1 responses, the
  duplicates stop. Bursts of 2.5, 7, 15 and 29 MB then took 7, 24, 42 and 78 s to absorb in the
  simulation, at 11 claims a second.
- **A stall measured by commits.** Byzantine leaders can defer a commit by several rounds, which are
  seconds on an idle committee, and every node's timers stopped. A stall is now measured by rounds, and
  an undecided slot keeps the fast pace.
- **Waiting out each timeout.** Writing the liveness argument showed that a node which completes a round
  late stays one timeout behind, and is then missed as the next leader, however long the timeout is. It
  now stops waiting once f+1 authors have omitted the leader.
- **Holding 16 MiB of unaccepted blocks for each author.** The simulation's search hid full blocks behind
  a parent that does not exist. When that round was collected, 40 MiB were accepted at once, and ordering
  paused for 2.03 s while three honest nodes fetched them. With a bound of two full blocks the pause is
  0.52 s, and the slowest claim takes 9.91 s instead of 11.53 s. A first response of 512 KiB instead of
  128 KiB helped in one such attack and hurt in another, and was not kept.
- **A leader timeout of two median rounds.** Four consecutive late leaders, with four honest nodes 38 ms
  away, paused ordering for 1.5 s. One median round plus 20 ms gives 0.99 s. It moved the slowest claim
  of the previous attack to 10.03 s.

## Serving peers

Each peer could make a node read and send 64 MiB a second, so a request of 30 bytes in every round was
an attack. The limit is now 8 MiB, and a refusal is answered at once, so that an honest peer moves to
the next source. The table has three alternating runs of `adversaries/disrupt.yaml --rate 11 --duration 25s`,
on 32 cores with a load average of 110 to 175. Only its first two rows are clear of that noise.

| | 64 MiB/s | 8 MiB/s |
|---|---|---|
| Consensus traffic for each claim | 48, 96, 63 MB | 22, 24, 23 MB |
| Largest node | 1,372, 1,499, 1,429 MiB | 933, 930, 1,065 MiB |
| Longest pause between decisions | 2.4, 1.9, 1.8 s | 1.9, 1.4, 1.1 s |
| Latency, p99 | 11.0, 7.6, 9.3 s | 8.9, 6.8, 8.5 s |
| Admission, p99 | 4.1, 2.0, 3.7 s | 4.1, 1.2, 4.0 s |

Serving each block once for free was considered. A Byzantine peer could then have every honest node
send it every block, which is about as much traffic as before.

## Payload hashing

The hand-written Merkle root took 40, 56 and 49 µs for 100 items of 150 bytes, and the library takes 76, 98
and 86 µs (alternating runs on a loaded machine). At 169 hashed votes a claim, that is 0.06 ms of about
8 ms, so the library replaced it.
