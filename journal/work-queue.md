# Model calls as one work queue

## Problem

The voter and its controller had 3,200 lines of probes, pacers, backup calls, early calls and fallback votes. Each raced the expiry, because a denial
that missed it was lost. They still refused 90% of the claims on healthy models with a median of 14 s, and aborted 365 to 708 of 2,000 claims
against a quota of 840 calls a minute. From rules version 5 a late ballot counts, so the race is unnecessary.

## Design

`voter.Queue` is a state machine with three priorities: live, bulk and late. `x/time/rate` accepts an explicit time and supplies the token buckets.
`sony/gobreaker` reads the wall clock and `cenkalti/backoff` a global random source, so neither can run in the simulation.

| Question | Choice | Rejected |
|---|---|---|
| Learning from `429` | Start 1.5 times the calls that the endpoint accepts, report room for only those that it accepts, and forget after 20 s. | A limit on concurrency that grows with each reply. With replies of 100 s it would recover in minutes. |
| The trial call of an open circuit | A fixed claim, every 5 s, also beside a hung one. | An owed ballot. There may be none, and one that always fails would keep the circuit open. |
| Failures that one claim causes | Abstain after eight permanent errors, each after another call's success, while under 5% of the other calls fail spuriously. | Counting timeouts and `5xx`. A denial can be the longer reply, so a proxy's timeout would erase exactly the denials. |
| Late ballots under a bulk load | Bulk admissions get 95% of the quota, and a late ballot every 20th call. | The 20th call alone. A full replica then turns one new ballot late for each old one, and never catches up. |
| Racing calls | Removed. | Any race prefers short replies, which [hides dissent](bugs/hedging-hides-dissent.md). Commit `11656d35` has the code. |
| A server that queues in silence | A window of twice its slots for bulk claims. It applies to live ones once replies are late and the backlog has grown by half. | See below. |

## What failed

The figures are from the committee on a virtual clock in `client/overload_test.go`, unless they name real processes.

- **Expired calls as the sign of a silent queue.** The sign comes after the damage: a burst of 300 on 16 slots aborted 296 claims.
  Late replies now make the node behind, which stops its expiry timer. That burst aborts none, and waits up to 51 s.
- **A quota by the minute without that stop.** The `429` arrives after the admission, and asks for up to 60 s. No voter can then meet an expiry of 20 s.
  A burst of 600 on 25 calls a second aborted 212 claims without the stop, and none with it.
- **Being behind only while the rest of a pause exceeds the answer window.** Each minute then used 8.5 s of the expiry. On real processes, 364 of
  2,000 claims aborted in the second minute. With the whole pause counted, none did.
- **The mean age of all open calls as the latency.** Hung health checks kept the room at about a third for minutes after an outage. A success now cancels the older checks.
- **Doubling the admissions until votes take 2 s.** At four times the processors' capacity, the p95 was 15.8 s. It fell to 14.8 s with a factor that shrinks
  as the delay grows, and below 12 s once a long waiting line was returned early.
- **Counting all open calls against the window of votes.** With replies of 80 s, a dip of 5% in the rate of votes removed all room. Only the replies of the next 3 s count now.

## Results

Each row is one run of real processes on four shared cores. No hosted provider was called.

| Run | Result |
|---|---|
| 13 nodes, models with a median of 14 s, 15 claims a second | no refusal; 13.0 calls a claim |
| 4 nodes, models of up to 100 s with a median of 80 s, 310 claims a second | no refusal; 25,000 in flight; 4.0 calls a claim; each semantic commit within 0.51 s of its last needed reply; 1.7 GB a node |
| 4 nodes, a declared quota of 6,000 calls a minute, a file of 20,000 claims beside 4 live claims a second | 228 s; 92% of the quota, 88% by the file; no `429` and no abort; a live p99 of 5.9 s, against 6.0 s without the file |
| 4 nodes, an undeclared quota of 840 calls a minute, a file of 2,000 claims | 133 s; no abort |
| 13 nodes, seven models fail for 60 s | 25 claims expire; 13.2 calls a claim |

## Cost

Early calls let the old voter measure an endpoint before it admitted claims. Without them, a node cannot tell a small endpoint from a slow one until it has overloaded it.
An [undeclared limit](bugs/undeclared-limit-delays-claims.md) therefore makes claims late where it used to refuse them.
An endpoint that hangs is noticed by a timeout: after about 50 s instead of 10 s, or 3 to 5 minutes if it has never replied.
Its unlimited room meanwhile let 1,787 of 2,246 claims abort beside one small endpoint. A node now loses its room once 16 calls in a row have outlasted their claims, and about 150 abort.

## Exact behavior in version 5

A node calls its model for live claims first, then for bulk claims, and then for claims that were decided without its ballot. The oldest of each kind goes first.
It also reports how many more claims it has room for, and a quorum's room admits a claim.

| Endpoint | Room for live claims | Room for bulk claims |
|---|---|---|
| With declared limits | the calls that can start within 4 s | up to 95% of each limit, less what live claims use |
| Without limits, however slow | as many as the node can process | 16 at first, and then about twice the calls that the endpoint serves at once |
| Unavailable | none | none |

The calls are spread evenly over the minute, and use at most 98% of a quota. What bulk claims leave lets a node catch up on missed claims.

A node is *behind* while its ballots on undecided claims queue for longer than the answer window. The others then decide without it, and a payment that
its ballot could dispute waits for that ballot. If more than four of 13 nodes are behind, the claims in flight wait instead of expiring.

### Undeclared limits

A node learns an undeclared limit from `429` responses that a health check or a successful retry confirms, or when the replies become late and its open calls keep growing. It forgets that limit 20 s after it last reached it.
It cannot learn a limit before it has exceeded it, so a burst of live claims is admitted in full. Those claims wait instead of expiring, which can take minutes. They can still abort if the nodes have had no reply since their start.

### Failures and outages

A fault of the endpoint never becomes a ballot, because an abstention would let a disputed claim be paid. The node repeats the call for as long as the ballot is needed.

| Event | What the node does |
|---|---|
| An error or a rate limit | It retries after 0.5 s, and doubles that delay up to 16 s. A claim that fails while others succeed waits up to about 4 minutes. It honors the provider's own delay of up to 65 s, and replaces a longer one with 16 s. |
| No reply | It cancels and repeats the call after `request_timeout_ms`. The default is 150 s until the first reply, and then five mean latencies, from 25 s to 10 minutes. That default doubles for a claim that times out while others are answered, and waits while the server's own queue drains. Once 16 calls in a row have outlasted their claims, the node has no room until the next reply. |
| Two consecutive failures | It makes a *health check*, which is a call with a fixed claim. An idle node makes one after its start or a change of settings, and then every 5 minutes. It also requests the list of models every 18 s, and makes a check if the HTTP status changes. |
| Three failed checks, or one that times out | The model is *unavailable*. Rate limits count only after 70 s without a reply, or if they ask for over 65 s. |

While its model is unavailable, a node fails `/readyz`, counts against the fault budget in `quorate status`, and makes only one check every 5 s.
It resumes once a check has succeeded, or has lasted clearly longer than the errors did. While fewer than a quorum of models are available,
gateways fail `/readyz` and answer new claims with `503`, and the claims in flight abort at their expiry. If the endpoints hang under load, that takes about a minute.

A node abstains only for a cause in the claim. That includes a `400` or `422` with a JSON body that one claim gets eight times while the endpoint reliably serves other calls.
Twice suffices if the error names the context or a content filter. Timeouts and other errors never lead to an abstention, so a payment can wait
for a node whose proxy blocks that claim with `403` or `413`.

An unusable reply is an abstention even if the settings cause it, as a low `max_completion_tokens` does. Run `quorate model check` before each change.

## Check by a second reader

A model that had not written the queue ran these on four shared cores, once each, after the fixes to [idle checks](bugs/idle-node-misses-outage.md) and to a [first burst](bugs/undeclared-limit-delays-claims.md).
The first two rows use `quorate bench`. The others use four nodes, one gateway and a mock endpoint that takes 1 to 3 s.

| Run | Result |
|---|---|
| 13 nodes, a median of 14 s, 15 claims a second from idle | 0 of 1,327 refused; 13.0 calls a claim; 22 expired at the default of 20 s |
| 4 nodes, 25 to 100 s, 320 claims a second, no declared limit | 0 of 46,765 refused; 25,920 in flight; 4.0 calls a claim; each semantic commit within 0.74 s of its last needed reply; 1.7 GB a node |
| A file of 20,000 claims, a declared quota of 6,000 calls a minute, 4 live claims a second | 226 s; 92.4% of the quota, 88.5% by the file; no `429` and no abort; a live p99 of 3.26 s, against 3.17 s alone |
| 550 narratives of 100 bytes to 60 KB | 1.006 requests a replica and claim, with the measurement of the context |
| The same beside five claims that always hang, or get `400`, `403`, `429` or `500` | a p99 of 3.2 s, against 3.4 s without them |
| Outages of 30 to 70 s: `503`, reset connections, a hang, and `429` with a delay of 60 s | ready at most 5.1 s after the end; a burst of 500 commits within 4.8 s, 30 s after it |
| A mock that truncates to 4,096 tokens as Ollama does | narratives of up to 6 KB vote, and none of 12 to 60 KB does |

The hang aborted 115 of its 350 claims before the circuit opened, and the `503`s 9 of 300. In the second row, calibration reported six increases of divergence without a drift. They changed no replica's status.
They are the detector's [false alarms](standing.md), which a family of one member has more often: 46,765 independent claims in admission order gave 3, 8, 3 and 6 with four such families, and 0 to 2 with 13 replicas.

## Size

The goal for `voter`, `model` and `backpressure` was 3,120 lines, half of the last release's. They had 3,654, and now have 3,526, so the goal is missed by 406.
[One decoder](stream-decoding.md) and a simpler measurement of the context removed 160, and later fixes added 32. These further deletions were estimated and not made:

| Deletion | Lines | Cost |
|---|---|---|
| The congestion window | 140 | A server that queues in silence aborts claims, and bulk claims need a declared limit. |
| The template of a stream's events | 70 | A stream takes 41 ms to decode instead of 3 ms. |
| Paths of `gjson` for the structs of a response, which was built | 50 | Every reply takes 0.48 ms instead of 0.10 ms. |
| Tags of a validation library for the checks of the settings | 30 | Errors no longer say what to do. |
| Merging `backpressure` into `voter`, and the three optional interfaces of a model into one | 60 | None in behavior. |

All five together would still miss the goal. The rest handles documented behavior of providers, or keeps a fault from becoming an abstention.
