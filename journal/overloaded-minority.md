# Replicas whose endpoints cannot keep up

A slow replica must cost no more than a dead one. That held for a slow model, but not if the node also knew a limit on its
calls, from `max_concurrency` or from HTTP 429. It then cancelled each call at the decision, and the ledger counted that prompt
abstention as a timely vote. The replica was rarely slow, so every claim that awaited it took a whole window.

The figures are median waits in the client's simulation: 13 replicas, hard claims at the peak rate, one seed and one run each, after 30 s
of warm-up. Four replicas are impaired. With four dead ones the median is 4.6 s, or 5.1 s if all nodes have 64 slots.

| Change, each on top of the last | 12 s on 64 slots | 2 calls a second | 6 calls a second |
|---|---|---|---|
| None | 10.8 s | 10.9 s | not run |
| A node that misses windows finishes its calls | 5.1 s | 10.9 s | not run |
| A learned limit doubles instead of vanishing | not run | 10.9 s | 10.9 s |
| A decided ballot that is long past its window starts no call | 5.1 s | 4.5 s | 4.5 s |
| The same without the doubling | not run | 5.5 s | 4.5 s |

The first change alone failed on rate limits. The queue grew until every call started just before its timeout, those calls used up the
provider's quota, and the back-offs let a young ballot through in time. One timely vote ends the slowness. A limit that vanished
had the same effect, because all queued calls started at once. While claims wait for the whole committee, a node still stops at the decision.

Two alternatives were rejected on paper. A ledger that ignores abstentions would make a timely replica with `stop_at_decision` slow.
A node that holds back its timely answers would lose dissent.

## Limits

- Endpoints that serve 10 of the 11 calls a second make many windows, and so are awaited. The median is 10.7 s, and was 10.8 s.
- An overloaded replica gives late dissent only on the claims that its endpoint serves. A 12 s model behind a long queue serves almost none.
