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

## Exact behavior in version 5

A network is *timely* if honest nodes are directly linked, and Δ = 60 ms bounds both the delay of a message between them,
with its fsync and transfer, and the lag of their executors. That covers sites with a round trip of 80 ms.

The 30 s assume such delays among nine honest replicas, which beside four faulty ones means all of them. Each round takes the round trip of the slowest
replica that its quorum needs. Beside four withholders, a claim waits for the answer window and up to 7 rounds, or about 22 if they also split their slots.
Rounds of over 2 s also stop the timers for the excess. Longer delays thus cost time, but every claim is still decided:

| One-way delay of the ninth honest replica (s) | 0.1 | 0.25 | 0.75 | 0.9 | 1.6 |
|---|---|---|---|---|---|
| Longest simulated wait without a burst, if four replicas send only statuses (s) | 21.1 | 22.8 | 29.4 | 30.7 | 58.0 |
| If they also split their slots | 23.1 | 30.3 | 35.0 | 39.0 | 70.5 |

These bounds follow from Δ:

| Bound | Terms | ms |
|---|---|---|
| Propagation | block 60 + fetch delay 10 + round trip 120 | 190 |
| Certification | block 60 + acknowledgement delay 10 + acknowledgement 60 | 130 |

**The acknowledgement delay is [now 25 ms](wait-across-sites.md).**

### Ordering takes a bounded number of message delays

1. *Every honest replica accepts the parents of an honest block within one propagation.* It asks the block's author, who holds
   their whole history, and one response brings all that is missing. The request waits for no other response.
2. *An honest block is certified within one certification* once all honest replicas have proposed in its round or above. They
   acknowledge it without waiting for its parents or for another author's budget.
3. *The slot of an honest anchor commits directly* once the leader timeout covers steps 1 and 2 twice. The timeout doubles until commits resume.
4. *A round commits within 2f + 3 = 11 further rounds.* Each Byzantine leader moves an anchor by at
   most two rounds, and the first honest anchor decides all slots before it.
5. *Every honest block that is certified within 60 rounds is ordered,* because each honest block references all undelivered blocks that its author has accepted.
   Throttling stretches those rounds to a round trip of 10 s. The author of a dropped block proposes its items again.

The budgets bound what four authors can withhold in one propagation to 9 MiB, or 2.6 MiB without refunds.
Eight copies of that fit into Δ at 10 or 3 Gbit/s within a site, and at three times those rates across sites.

Consensus never waits for a model, and a quorum's timers end the wait for a ballot. Every ordered claim is therefore decided.

### Lagging replicas

At full speed, 64 rounds take 2.56 s. So that the blocks of a replica with a longer round trip are still delivered, its peers *throttle* their rounds
from 40 to 350 ms while its highest block is more than 32 rounds old. The remaining rounds then cover a round trip of 10 s.
Under rules version 5, a late ballot still counts, and a payment may wait for it, so its block must be delivered. Throttling changes only when a replica proposes, and no commit depends on it.

| Rounds are not throttled | Reason |
|---|---|
| For an excluded or disconnected peer, or one whose last block was timely and arrived over 1.2 s ago | A crash must not slow the others. |
| For a late block whose round completed over 11.2 s ago | Even throttled rounds would drop such a block. |
| While a slot is undecided after its first anchor | Byzantine leaders could otherwise stretch a commit to 11 throttled rounds. |

Blocks can still be dropped during the first round trip after a delay rises suddenly.
A replica that is catching up proposes nothing. If 10 s do not reduce its lag by a quarter, it asks its peers to throttle until it has caught up. An ordinary restart is faster. A replica that has halted, or imports a snapshot's records, does not ask.
One slow or Byzantine replica can keep the rounds throttled without a time limit, by asking for it or by delaying its blocks.
In simulation, a permanent request made rounds take 330 instead of 40 ms, and each claim about 1 s longer. Throttling adds up to about 2.5 s to a claim.

### Budgets

Each replica keeps a budget for each author, and acknowledges a block only when the budget covers it and
the author's earlier blocks that are not accepted yet. An item costs its bytes, and more if it needs a signature check.
An honest author leaves what exceeds its budget in its queue, with votes first. An excluded author has no budget.

| Part of the budget | Size | Purpose |
|---|---|---|
| Token bucket | 256 KiB a second | It bounds forged, replayed and padded bytes. |
| Refunds | Twice the cost of each counted vote and of each new batch of an authorized client | The budget of a busy author doubles with each commit. |
| Ceiling on their sum | 3 MiB a second, and 640 KiB at once | It bounds what Byzantine entry nodes can withhold, even if clients give them large claims. |

A certificate needs 5 of the 9 honest replicas, so a Byzantine author that addresses them in turn can withhold 9/5 of its budget.

After a round of over 0.5 s, an author also limits its client batches to what the last round's speed orders in 1 s, or 16 KiB if that is more.
Rounds thus continue on a link that is slower than the load. Votes have no such limit.

### Catching up

A fetch lists the slots that the replica has, and the response holds the certificates and blocks that it lacks.
For a missing parent, a replica asks the author of the block that references it. It asks every peer when a round is overdue: after 0.5 s, or after up to 2 s while messages still arrive on a congested link. The response omits the blocks of that round that the requester has acknowledged meanwhile.
When it is far behind, it asks one peer at a time for an equal period, so a Byzantine peer wastes only its own share.
Responses are sized to take about 0.5 s, beyond the least round trip of a connection if that is long on more than f of them. Once that round trip is confirmed, a response may take four more, so that the TCP window grows. A distant replica that lags also keeps 1,024 more rounds ahead of its own.
A queue on a slow link can look like a long round trip, so empty requests repeat the measurement. Until three of them agree, the replica waits for that round trip as well before it asks another peer for the same rounds.
It measures anew if its lag stays and even the smallest responses are late.

If the peers have pruned the rounds that a replica needs, or it starts far behind, it
fetches a snapshot and the log records instead. It checks both against a quorum-signed checkpoint. A ready replica does so only
if more than f peers report the pruning, and no replica accepts a snapshot that is older than those of more than f peers. The snapshot
is stored before the first record, so after a crash the transfer needs only the remaining records, which peers keep for ever.

A node serves each peer up to 8 MiB a second. While its own votes take over 3 s although rounds complete, it serves snapshots, records and the
archive at 1 Mbit/s, which the requesting peers share equally.
