# Bulk admission

**Problem.** A file and live claims shared one queue at every step. Against a quota, the file's rows filled the waiting line, were returned after 8 s and were sent again, and every node stored each copy.

**Design.** A report has a second limit, and a bulk claim is admitted below the quorum's value of it while no live claim waits. The open question was where a backlog waits.

| Option | Result |
|---|---|
| In the waiting line, without a timeout | Not built. The backlog would be in every node's memory and snapshot, and a claim could be admitted hours after its caller had left. |
| In the line, with returns as before | Not built. By arithmetic, 2,000 open requests at 14 claims a second would order each claim about 28 times. |
| In the client | Chosen. It signs 16 claims, plus those admitted in about the last 2 s, and signs a returned one again. The line keeps its single timer. |

A gateway holds a bulk request for 17 s, whatever its `wait`. In one queue, requests with a shorter timeout would never reach the front. `quorate submit` starts fewer rows after a `429`, so the rest wait in the file.
A live submission makes the queued bulk ones of its history live. If one of them is already in the line, the same client first awaits its admission or return.

The wait in the line is two fifths of the expiry, 8 s by default. Claims are decided at the answer window, so the shortened expiry and the measurement of commit delays are deleted.
A fixed 5 s was tried first, and returned more of a burst. The longest wait of `TestBurstBeside*` was 20.3 s with it, and is 22.9 s with 8 s.
A claim that waits 2 s for the send window, 8 s in the line and 20 s for its expiry exceeds 30 s by the time of its ordering.

**Measured** once, with the wait of 5 s, on 13 real nodes that shared four cores, with replies of 1 KB in 1 to 3 s and a declared and enforced quota of 4,200 calls a minute.
`quorate submit` sent 20,000 claims beside 11 live claims a second, with one gateway and token.

| Figure | Result |
|---|---|
| Time of the file | 367 s |
| Share of the quota, with the live claims | 92.8%; bulk claims stop at 95% by design |
| Live p99 before and during the file | 3.40 s of 273 claims, and 3.26 s of 3,842; none refused |
| Aborts | 27, all for disagreement |
| `429` responses to rows | 0.15 for each row |

Other single runs on the same four cores, without a quota:

| Run | Result |
|---|---|
| 2,000 claims of 60 KB, live | All decided in 37 s, after 6,922 responses of `429`. The previous release took 38 s, after 7,373. |
| The same as bulk | All decided in 29 s, after at most 142 such responses. Two expired. |
| 25,000 bulk claims on models of 80 s | Admitted at about 350 a second, with 24,895 in flight. The file took 235 s, 7 claims expired, and 109,577 requests got `503`. Tests shared the cores. |

**A first guess.** The likely cause of those `503`s is that a caller waits beyond 45 s by repeating its submission, and every repeat is ordered again. A quorum read could answer the repeat of a pending claim.

## The cause of those responses

The guess above was wrong, or at most a small part. Each waiting row held a connection, and the gateway ran out of its 20,000 descriptors. It could then neither read its tokens nor save
its checkpoint. A run without declared limits had 407,005 responses of `503` after six minutes, and 478 decisions.

- `quorate submit` keeps at most 8,192 long polls open. Further rows return at their admission, and poll in turn.
- The gateway closes connections beyond three quarters of its descriptor limit.
- The repeat of a claim that the same gateway has had admitted costs a quorum read, and is not ordered.

These were measured together, once: `COUNT=25000 NARRATIVE_BYTES=1000 SCENARIO=scenarios/scale/in-flight.yaml scripts/time-burst.sh` took 168 s, with no `503` and 6,933 responses of `429`.
That scenario declares `max_concurrency`. Without it, the window for bulk claims starts at 16 and doubles with each latency, which takes about a quarter of an hour on models of 80 s.

## A burst of large claims

2,000 claims of 60 KB are 120 MB. The ordering budgets of nine entry nodes carry 27 MiB a second, so the floor is over 4 s, and the send queue refused after 2 s.
It now waits up to 7 s if it holds no more than a burst, and the window has grown to 1 MiB. Slow links and sustained overloads keep the 2 s.
A forecast from the rate of ordering was rejected, because after 2 s of the window's growth that rate is still a fraction of the capacity.

`scripts/time-burst.sh` ran on four cores, with the release and this build alternating.

| Nodes | Release | Now |
|---|---|---|
| 4 | 3,436, 3,038 and 3,318 responses of `429`; 19.9 to 20.3 s | none; 18.4 to 19.3 s |

Thirteen nodes need 48 ms of CPU time for each such claim, with a flat profile. Four cores thus decide about 80 a second and must refuse. That case was not run on enough cores.

## Exact behavior in version 5

Each node measures how fast it finishes claims, and reports how many more it can finish in time. That one
measure covers its model endpoint, processors, disk and links, and needs no setting. A claim is admitted as soon as a
quorum has room for it. Otherwise it waits in a line that all nodes share, in which the client keys take turns.
So that one key's slow claims cannot hold all room, the other keys may exceed it by a quarter of that key's undecided claims.

A claim that has waited for 8 s (two fifths of the expiry) gets `429`, and so do the amendments that wait behind it.
A refused request can never be admitted later, it leaves no record, and a read does not find the claim. A load that clearly exceeds both a burst and the nodes' capacity
gets its `429` sooner. Each key then keeps only a short line, and its gateways refuse the rest at once, so that the accepted claims do not wait long. Retry after `Retry-After`
with a growing, random delay, as `quorate submit` does. Once the cause has ended, the full capacity is back within 30 s.

Every claim in the line is copied to every node. A gateway therefore limits the bytes that it has sent and that are not yet ordered,
and raises that limit only while ordering takes less than about a second. A claim that it cannot send within 2 s gets `429` too, or within 7 s for a burst of large claims on fast links.

Nodes report a second, smaller room for bulk claims, which are admitted only while no live claim waits. A gateway keeps about 2 s of them in the line, and queues
the rest itself. They have their own memory in the gateway, and use at most half of its unordered bytes and of the ledger's limits.
