# Endpoint capacity and outages

**Problem.** With endpoints of 64 slots, a burst of 2,000 claims aborted 71% unless `max_concurrency`
was set. When two families failed for 60 s, 88% of the arrivals aborted while the status looked healthy.

## The first burst

At 11 claims a second a node has about 26 calls in flight, so it cannot tell 64 slots from an
unlimited endpoint. 64 slots need 74 s for 2,000 claims. No design therefore accepts the burst at once,
keeps it payable and decides it within 30 s. Each figure below is from `scenarios/models/slots.yaml`
or `peak.yaml`, on 32 shared cores.

| design | unlimited endpoint | 64 slots |
|---|---|---|
| Admit all and let the excess expire | no cost | Most abort; promise 5 holds. |
| Admit all, and stop the timers while the backlog drains | no cost; p99 5.47 s | 99.6% payable, but 1,708 of 2,737 claims took over 30 s. |
| Admit 512, and hold the rest in the client until replies show the capacity (chosen) | The first burst waits 0.5 to 0.6 s; p99 6.00 s. | Promise 5 holds; 98.9%, 99.2% and 99.2% payable after retries. |

The second design was built first, and broke a promise under default settings. Its pause of the timers
remained at first, because 512 claims take about as long as the expiry.

- The rate of replies needs 1.5 s to prove a burst of 2,000. A reply in a third of the median latency
  shows a free slot at once, so the hold is little more than the model's minimum latency.
- Growing the limit by 40% for each such reply admitted over 30 s of work when the calls reached 64
  slots out of order. Five replies are now required.
- Reserving a quarter of the limit for second ballots gave 99.18% payable on two seeds, against 99.06%
  and 99.18%, and was dropped.

## A bound without the pause

The pause still broke promise 5 on endpoints below 20 calls a second. It is deleted, so the expiry bounds every wait, and the
initial limit is 384. Each row is one run of `slots.yaml` on 8 cores.

| design | payable | lost at the end of the answer window | longest wait from the accepted submission |
|---|---|---|---|
| 512 and the pause | 99.34% | 17 | 27.0 s |
| 384, no pause, and second ballots first in the node's queue | 98.61% | 44 | 20.6 s |
| that, and no window ends while calls queue (chosen) | 99.73% | 0 | 20.4 s |

I had expected the losses to be expiries, or second ballots without a slot. They were windows: a queue of 3 s does not lengthen
the window, but it pushes the slowest calls and the second ballots past it. Lengthening the window by the shortest recent answer
was rejected by reasoning, because the last answers to any burst are all slow, and four late replicas could then hold it for 20 s.

With 16 slots, 314 claims of a first burst of 600 abort, and none waits over 22.4 s. An initial limit of 128 would avoid
most of that, but a large endpoint would need two rounds of proof. Nodes divide their limit among the connected clients, so several
gateways cannot exceed it together.

## Calls during the hold

The hold put a first burst 0.7 s behind, and no schedule within 18 calls a claim recovers that. The client now announces held claims, and
a ballot adopts the call that began meanwhile. Each cell has three seeds of a burst of 2,000 among 200 other claims, on 13 machines with 3 cores.

| | median | p99 |
|---|---|---|
| without announcements | 3.81, 3.80, 3.80 s | 5.54, 5.57, 5.57 s |
| with them | 3.36, 3.31, 3.28 s | 4.87, 5.14, 5.08 s |

The price is paid by a small endpoint. On 64 slots, 1,600 calls wait in its queue for 3 s and are canceled, which raises that run from
17.8 to 23.3 calls a claim and leaves 99.85% payable. A server that ignores cancellation would work them off, which was not measured.
The announcement overtakes the admitted claims, so a node waits for those first. A probe of 300 parallel calls at each start
would also remove the hold, but would cost every user what announcements cost only on a small endpoint's first burst.

## The limit

The limit only has to keep calls within their timeout, so it reacts to a delay of 40% of the timeout
and not to the first sign of a queue. A rule that reacted to a latency of 1.5 times the usual would
also throttle a model that merely became slower. If the first call after a reduction is late too, the
reduction is undone. Calls that are already at the endpoint are not canceled and sent again, because
a server that ignores cancellation would do the work twice.

Answers of one node in 120 s of virtual time on 64 slots, after a minute of the same load:

| offered | `off` | `balanced` | `fast` |
|---|---|---|---|
| 50 a second | 3,229 | 3,230 | 3,240 |
| 25 a second | 2,995 | 3,004 | 2,967 |

Counted from a cold start, `balanced` loses under 1%, and `fast` 7% to 9% of the first two minutes,
because its immediate hedge is served until a limit is learned. Suppressing that hedge after 12 slow
replies cut the loss to 3% at the higher rate only, and was removed.

## Outages

Counting consecutive failures would let a submitter cause an outage with claims that a provider
rejects, and calls from before the outage keep succeeding for 8 s. A failure therefore only starts
probes with a fixed claim. On real processes, the fault budget and `/readyz` changed between 2.2 and
2.9 s after the first failed call, and 98.6% of the claims of `scenarios/models/outage.yaml` ended
payable. An idle node does not probe, since that costs model time, so the first claim finds the outage.

An endpoint that only returned 429 took 11 s to detect, because any call in flight excused a rejected
probe. That excuse now ends once half of those calls have ended with none accepted in their stead: 2.1 s in
virtual time. A hang took about 50 s. The probe now starts once the calls in flight have together spent 16 median
latencies without a reply. Waiting for that probe's timeout took 24.6 s. A silence of four median latencies, and at least 8 s, takes
9.4 s. It still leaves a model available that slows from 2 s to 12 s at once, and any reply ends a false alarm.

With 11 claims a second on 64 slots and a constant latency of 9 s, every call came to time out in the queue, and the node reported
an outage. Only replies had lowered the limit. Timeouts now lower it too, once for each queue: lowering it with each of them
left a limit of 1 on 64 slots of 15 s. A silence after late replies does not count as a hang.

An outage of 7 s in two families used to abort the claims in flight. With ballots held while no quorum of models is
available, it aborted none of 524 claims.
