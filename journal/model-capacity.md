# Endpoint capacity and outages

**Problem.** With endpoints of 64 slots, a burst of 2,000 claims aborted 71% unless `max_concurrency`
was set. When two families failed for 60 s, 88% of the arrivals aborted while the status looked healthy.

## The first burst

At 11 claims a second a node has about 26 calls in flight, so it cannot tell 64 slots from an
unlimited endpoint. 64 slots need 74 s for 2,000 claims. No design therefore accepts the burst at once,
keeps it payable and decides it within 30 s. Only the last of these was built.

| design | unlimited endpoint | 64 slots |
|---|---|---|
| Admit about 400, and the rest once replies show no queue | The rest wait an estimated 0.9 s, or get 429. | 80% get 429; promise 5 holds. |
| Admit all and let the excess expire | no cost | Most abort, as before; promise 5 holds. |
| Admit all, and stop the timers while the backlog drains (chosen) | no cost | 99.6% payable, but 1,708 of 2,737 claims took over 30 s. |

The first design taxes the stated peak of every well-provisioned cluster. The choice has a real
price, and `quorate bench` reports it as `late_decisions` on `scenarios/models/slots.yaml`. Once the
limit is learned, or with `max_concurrency` set, the excess gets 429 instead.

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
