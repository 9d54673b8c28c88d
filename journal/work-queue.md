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
