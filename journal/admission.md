# One controller and an ordered waiting line

## Problem

Fifteen gates in the client, the node and the voter decided how many claims to take, and the faults lay between them. One claim that a provider
always answered with 429 made the gateway refuse 420 of the next 440. A first burst on one slot sent 91 of 100 claims to the adjusters,
and one across three sites was partly refused. Models also read claims that nobody had signed.

The root is that an admission cannot be undone, and a node cannot know the capacity of an endpoint that it has never filled.

## The two candidates

Both ran in `client/simulation_test.go`, with the production client, ledger, voter and controller, 13 replicas and rounds of 200 ms.
Commit `482b728` holds the prototype of credits. Each cell is one run: the time from the burst until 99% were decided, and the share that
ended in no semantic commit. The models always agree, so overload is the only cause of that.

| design | 2,000 on a large endpoint | 2,000 on 64 slots | 600 on 16 slots | 100 on 1 slot |
|---|---|---|---|---|
| credits, from 6 | 16.0 s, 0% | 80 s, 0% | 93 s, 0% | 218 s, 9% |
| credits, from 384 | 8.0 s, 0% | 67 s, 16% | 21 s, 81% | 21 s, 99% |
| credits, from 2,000 | 5.6 s, 0% | 21 s, 75% | 21 s, 78% | 21 s, 96% |
| **waiting line, from 6** | 6.0 s, 0% | 71 s, 0% | 87 s, 0% | 222 s, 0% |

No initial credit suits both ends. The line does, because every node holds the signed claim while it waits, and can call its model for it
without a commitment. The price is size: the line, the controller and the voter have about 1,300 lines, as many as what they replace.

## Choices within the line

- A waiting claim takes no votes. Voiding a claim that had votes would erase dissent, and a second submission would make honest replicas equivocate.
- A return must outlast a replay of the signed batch. A deadline in the batch would need no state, but it changes what clients sign, and
  a successor's deadline can be later than its predecessor's return. The ledger keeps the highest returned batch number of each session instead.
- A conflict with a waiting claim is not final, so the ledger asks the client to sign again later.
- A limit on the bytes of starting attempts was built and deleted. Waiting claims are ordered anyway, so only the ordering budgets
  can bound what a replica must fetch. For ten minutes its buckets were on main with nothing to refill them, and admission stopped after 4 MiB.

## What failed

| first version | result | change |
|---|---|---|
| The highest rate sample was the window. | On one slot with uneven latencies, 9 of 240 claims expired in six seeds. | Deducting half a deviation, and dropping the initial window under load, left 2. |
| A rate was measured over at least the mean latency. | The burst of `peak` had a p99 of 5.9 to 7.6 s on 8 cores, against 5.6 s for version 2. | A second sample over the reply's own latency gave 5.4 to 5.6 s. |
| The window ignored a rate limit. | A fall to 3 calls a second expired 96 of 772 claims. | The learned limit on concurrent calls caps the window at once; none expired. |
| A hedge needed only a free slot. | On 8 slots that finish canceled calls, with no setting, 115 of 264 claims were refused and 23 expired. | Canceled calls now count against the window. None expires, and one seed in six refuses 5%. The median wait is still 9 s, against 3.6 s with `max_concurrency`. |
| The client had no limit of its own. | At 8,000 claims a second on 32 cores, admission took up to 31 s, and nothing was refused. | A client refuses what ordering cannot take in 2 s. No node can count those claims. |
| The wait timer ran on the voting clock. | Slow rounds stop that clock, so an overloaded committee returned nothing, and broke promise 5. | It runs on the host's clock. |
| A long line took all room at once. | At four times the capacity of 8 cores: 290 to 420 decisions a second, p99 29 to 34 s. | A quarter of the window for each report gave 480 a second and 25 s. A shorter target gave 470 and 20 s, and a line of at most 256 claims the figures below. |

## Results

The first five rows ran four real nodes against a scripted endpoint, once each on a machine with 8 vCPUs, at `4a7a008`.

| case | result |
|---|---|
| One claim always gets 429, at 11 a second. | It aborts. None of the other 495 is refused, nor any of a burst of 2,000 that follows. |
| All calls get 429 for 0.15 s. | None of 440 is refused, nor any of a burst 30 s later. |
| 2,000 with retries, on 25 calls a second, 64 slots and 16 slots | All commit, in 88 s, 71 s and 262 s. |
| The same on 1 slot, stopped after 320 s | All 150 admitted claims commit. |
| 8 slots that finish canceled calls, with `max_concurrency` | All 400 commit. The p99 is 5.7 s, and 5.9 s without hedging. |
| A first burst through two gateways, 13 machines of 3 vCPUs in 3 sites, 80 ms apart | None is refused. The p99 is 6.9 s on the default models. On recorded answers it is 8.6, 8.6, 8.7, 8.8, 9.1 and 9.7 s, and 8.3 s in one run with an initial window of 4,096. |
| The burst of `peak`, 13 nodes on 8 vCPUs | The p99 is 5.4 s, as for version 2. |
| 3,000 a second for 40 s, 13 nodes on 8 vCPUs, three runs each | 520, 692 and 695 decisions a second, with a p99 of 25.5, 18.6 and 19.9 s. Version 2 had 809, 692 and 712, with 9.3, 9.5 and 8.9 s. |
| 700 a second there, which is about the capacity | 592 a second with a p99 of 9.8 s, against 672 and 5.2 s. |

## The send window

With all machines at 10 Mbit/s, a burst of 2,000 was ordered whole. That saturated the links, connections timed out, and the relay added its traffic.
Two runs decided 294 and 5 claims in 35 s. Version 2 refused 1,477 unsigned, and decided the rest with a p99 of 21.8 s.

The client's limit on claims in transit became a window of unordered bytes. Each ordered delivery adds its size times the square of 0.8 s over its latency,
at most eight times its size, and the addition decays in 2 s. A claim that finds no room for 2 s is refused unsigned.
Each row is one run on 13 fresh machines at 10 Mbit/s, with 35 ms added to each direction, and with 11 further claims a second for 6 s.

| initial window | burst | result, from the start of the burst |
|---|---|---|
| 384 KiB | 2,000 | About 860 were sent. All but one had their answer after 28 s, and the last after 29.2 s. |
| 384 KiB | 1,000 from each of two clients | About 830 were sent. All but one had their answer after 28 s. That one had none after 38 s. |
| 384 KiB | 2,000 of 60 KB, and one further claim a second | 16 were decided within 10.3 s, and 1,988 refused. |
| **256 KiB** | 2,000, on two clusters | About 450 and 590 were sent. The last answers came after 14.6 s and 18.8 s. |
| **256 KiB** | 2,000 of 60 KB from each of two clients, on the used cluster | 20 were decided within 10.9 s, and 3,990 refused. |

On one machine with a delay of 40 ms and no rate limit, a first burst of 2,000 is accepted whole. Its p99 is 6.03 s, and 6.02 s with a window that holds it all.

## Limits

A [later change](overload-control.md) shortened the wait under processor overload.

- Links of 10 Mbit/s stay congested after a burst. A second one came 45 s after the first two rows above, during the reads that check a run.
  Its first 200 claims took 14 to 20 s to be ordered, and its last answers 28 to 48 s. Peers were relayed and disconnected, and the relay
  sent a quarter of one node's bytes. No limit in the client can repair that: the transport takes a congested link for a failed one.
- One burst is enough if its clients retry: decisions nearly stopped until the cap was lifted, with 45 KB of rationale traffic for each claim instead of 13 KB.
  My guess was the survey of shards. The cause was audits, and [it is fixed](congestion-collapse.md).
- When processors are the limit, accepted claims wait about twice as long as under version 2. The line adds up to 8 s, and its reports queue
  behind the votes. Those two rows also include every other change of version 3. The send window does not help: at 3,000 a second on 8 shared cores,
  one run each had a p99 of 19.4 s without it and 20.4 s with it.
- A committee whose models always take 12 s refuses the arrivals of about 8 s after a cold start. At 18 s it had not caught up after 100 s.
- Goroutines of the simulation run in any order, so a seed fixes the arrivals and the models but not every result.
