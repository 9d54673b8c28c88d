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
remains, because 512 claims take about as long as the expiry.

- The rate of replies needs 1.5 s to prove a burst of 2,000. A reply in a third of the median latency
  shows a free slot at once, so the hold is little more than the model's minimum latency.
- Growing the limit by 40% for each such reply admitted over 30 s of work when the calls reached 64
  slots out of order. Five replies are now required.
- Calling the model for held claims would hide the hold. It was not built, because it would put the whole
  burst into the queue of a small endpoint, which may ignore cancellation.
- Reserving a quarter of the limit for second ballots gave 99.18% payable on two seeds, against 99.06%
  and 99.18%, and was dropped.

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
latencies without a reply, and one timeout suffices if 8 calls hung with it: 24.6 s. Anything below the expiry of 20 s
would mistake a slow model for an outage. One case remains open: 11 claims a second on 64 slots with a
constant latency of 9 s reach a state in which every call times out, and the node then reports an outage.
