# An overload through a gateway

## Problem

At five times its capacity, a cluster should decide at least 80% of that capacity, decide 99% of the admitted claims within 30 s, and refuse the others promptly.

| Queue | Bound | Change |
|---|---|---|
| The gateway's processors | a backlog of 2,400, and then of 128 | [new](bugs/saturated-gateway-collapses.md) |
| The client's send window | 2 s, or 7 s for a burst of large claims | none |
| The admission queue and the expiry | 25 s together | [28 s before](bugs/delayed-commits-exceed-30-s.md) |
| An endpoint's own queue | noticed after about 4 s | [11 s before](bugs/undeclared-limit-delays-claims.md) |
| An endpoint that hangs | the expiry | [53 s before](bugs/hang-delays-aborts.md) |

## Results

Each row is one run of 120 s from an idle start, with an open-loop generator. Four nodes shared one core, and the gateway and the generator had one each unless the row says otherwise.
Other work kept the host's load average at 40 to 110, so equal runs differed by up to half. In runs of 30 and 50 s, four nodes took 300 claims a second without a refusal, and decided 314 of 400 and 201 of 460.
Thirteen nodes on two cores took 80 without a refusal. No run of the table had a `503`, or a decision after 30 s.

| Case | Offered a second | Decided a second: HTTP/1.1, HTTP/2 | p99 of a decision (s) | p99 of a `429` (s) |
|---|---|---|---|---|
| Four nodes | 2,000 | 387, 326 | 15.6, 17.0 | 8.7, 8.3 |
| A third of a core for the gateway | 1,600 | 282, 270 | 19.6, 17.5 | 7.0, 4.2 |
| One node killed after 60 s | 2,000 | 440, 260 | 16.2, 21.2 | 7.7, 8.2 |
| 13 nodes on two cores; the generator on the gateway's | 400 | 123, 79 | 20.3, 23.5 | 2.0, 2.5 |
| 16 and 64 undeclared slots, for 6.7 and 27 calls a second | 34, 135 | 7, 29 | 16.1, 14.6 | 8.1, 0.2 |

After the last change of the gateway, the second row decided 258 and 234 a second, the latter 78% of 300. Over HTTP/2 the first decided 300, and the third 345. No decision took over 23 s.
A burst of 2,000 on four nodes with two cores had no refusal and a p99 of 7.4 and 7.6 s, against 7.5 and 7.4 s before.

The median `429` took at most 0.7 s, and the slowest 17 s: a rejection from the admission queue must be ordered by the saturated nodes.
Before the changes, the first row decided 365 and 157 a second in 60 s, with a p99 of 17.6 and 48 s. Thirteen nodes then decided 76 a second, and 5 of 6,604 claims took over 30 s.

## A hard deadline

From rules version 6 an expiry pays nothing, so the timers could run through every stall and every queue. Each row is one virtual run.

| Case | Longest wait: today, with that deadline (s) | Aborts with it; today none |
|---|---|---|
| Four bursts of 200 on an undeclared server of 6 calls a second | 81, 25 | 608 of 893 |
| A full endpoint that becomes eight times slower | 52, 25 | 64 of 256 |
| A burst of 2,000, while half of the endpoints are three times slower | 45, 22 | 1,262 of 2,381 |
| With f nodes down, one link falls to 0.1 Mbit/s | 307 in an earlier run, 38 | not counted |

That meets the letter of the promise in the first three cases. It was not kept: each abort needs `quorate retry`, which costs the overloaded endpoint a second call, so the claimant waits longer than without the deadline.
The last case fails either way, because the abort must be ordered and certified over the slow link.

## Limits

- The ledger does not know how long a claim has waited in its gateway. A burst of large claims can take 7 s there, and then 25 s. Deducting that needs a member in the signed batch, and was not built.
- The 30 s start again with each retry after `429`. A load above the capacity leaves no alternative but an abort.

## Two tests

- `TestOverloadOfASmallEndpointReachesNoAdjuster` has its bound of 123 s for four slots again. The slowest of 150 runs took 96 s.
- `TestOverloadByABurstDisplacesOnlyLaterClaimsOnASlowMachine` failed once in 100 runs under version 3, whose line returned the end of the burst. The burst now fits `maxBurstCount`. It passed 120 of 120 runs, and also passes with a wait timeout of 5 s instead of 8 s.
