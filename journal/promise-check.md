# Checking the promises from outside

## Problem

The product's own history checker shares the product's verifier, formats and assumptions, and runs
on one machine, where killing a process keeps its page cache. A second checker was therefore written
from the documentation alone, without reading the Go source, and run on separate machines with real
power loss. It is the module `conformance/`. Its certificate, vote and evidence verification worked
at the first run, so `docs/certificates.md` is sufficient to implement a verifier.

Porcupine was not needed. The certified log fixes the order of all writes, so linearizability reduces
to finding a history prefix for each read, in one pass. That checks 280,000 requests with no search
and no "unknown" result.

## Promises

| Check | Promise |
|---|---|
| 1a | Every decision and event that a gateway returns has a certificate of 9 replicas that verifies from the original `cluster.json`, also across key changes. Simulated decisions say so. |
| 1b | A claim ID commits at most once. There is one log. |
| 1c | A certified record survives crashes, restarts, partitions and the loss of up to 4 disks. |
| 1d | `(claim_id, attempt)` is the idempotency key: equal content gets the same decision, other content `409`. Attempt k+1 follows only an abort of k, within `max_attempts` and before any later amendment. An amendment needs its original. |
| 2a | Every commit passes the policy's rules, codes and tiers, with at least 9 supporters. Only a semantic commit has a payout. |
| 2b | A policy change applies to claims admitted afterwards, and a decision names its policy. |
| 3a | A history is decided in submission order. A claim that got `503` is never admitted after a later one. |
| 3b | A read returns the latest decision or refuses, on any gateway. |
| 4 | A replica is excluded only with evidence that verifies offline and holds no narrative. Divergence, a lost disk or a false accusation excludes nobody. |
| 5a, 5b | With at most 4 faulty replicas and a healed network, 99% of claims are decided within 30 s. Every admitted claim is decided. Clocks need not agree. |
| 6 | The feed is in log order with no gap or repetition, with or without a filter, and a cursor works on every gateway. |
| 7a, 7b | An audit bundle matches its certificate, and its signed votes support the commit. Honest rationales survive the loss of disks. |
| 8a, 8b | Errors have a documented status and a `code`; `429` and `503` have `Retry-After`. A read ends within 10 s. |

Two more were checked from the nodes' logs: a node with a full disk stops with a message that names
the cause and recovers after a restart, and both admin commands work under load.

The documents also promise the following, which this check does **not** cover: the speed figures,
calibration rates and the return from `abstaining`, that an abort follows from the decision rule,
canonicalization, real model endpoints, batch input, the console, gateway TLS, metrics, client key
changes, reinstatement, several committees, rolling upgrades, corrupt files and failed fsyncs. No run
lost 4 disks at once, or killed a gateway. The behaviors `inflate`, `skew`, `poison` and `mute` did not run.

## Method

Thirteen virtual machines of 2 cores ran one node each. A fourteenth, of 8 cores, ran two gateways and
the recorder. Processors differed between machines and traffic was tunnelled, so latencies are only
indicative. Models were simulated with the default 0.5 to 8 s latency. A power loss drops unsynced
writes. The schedules keep Byzantine replicas and lost disks together at 4 or fewer.

| Run | Load | Rationales | Seed | Byzantine replicas |
|---|---|---|---|---|
| A | 11.1/s for 190 s | 20 KB | 70101 | 5 equivocates, 10 withholds |
| B | 500/s for 190 s | 200 bytes | 70102 | 2 signs invalid answers, 8 forges |
| C | 500/s for 70 s | 200 bytes | 70103 | 0 flips, 4 colludes, 9 stalls, 11 equivocates |

Times are seconds from the start of the load. An asterisk marks an outage: the 30 s of check 5a start
again at its end.

| Fault | A | B | C |
|---|---|---|---|
| Clocks an hour ahead, behind | 3, 7 from 6 to 147 | 10, 1 from 5 to 146 | |
| Power loss, random node | 0 from 12 to 17 | 6 from 15 to 19 | |
| Power loss, all nodes\* | 122 to 126 | 48 to 51 | 48 to 51 |
| Power loss, then an empty disk | 0 at 24 | 9 at 140 | |
| Power loss, then an old disk | 1 at 72, to its state at 10 | 6 at 68, to its state at 12 | |
| Pause | 4 from 38 to 47, 11 from 39 to 45 | 6 from 30 to 38 | |
| Two-way partition | six against seven and the gateways, 53 to 65\* | 0 and 7 isolated, 116 to 123 | honest nodes five against four, Byzantine ones reach all, 18 to 24\* |
| One-way partition | 3 and 12 cannot send, 84 to 93 | six cannot send to seven, 94 to 101\* | |
| Disk at 20 operations/s | 6 from 98 to 112 | 3 from 28 to 40 | |
| Full disk | 9 from 99 to 113 | 11 from 72 to 80 | |
| Policy change: a tier, a rule, 2 attempts | 80 | 76 | 10 |
| Excluded replica replaced with a new key | 5 at 136 | 2 at 132 | |
| Machine replaced by an empty one | 12 at about 185 | 4 at about 185 | |

## Results of the first pass

The [second pass](#the-second-pass) and the [third pass](#the-third-pass) are below.

| | A, first | A, repeated | B | C |
|---|---|---|---|---|
| Commit | a4a729a | 5741ed7 | b426e72 | b426e72 |
| Requests | 9,628 | 10,732 | 280,234 | 109,281 |
| Submissions | 2,545 | 2,544 | 132,715 | 51,795 |
| of which `409`, `429`, `503` | 99, 0, 5 | 95, 0, 4 | 4,788, 19,181, 16 | 2,115, 8,217, 1 |
| Claim reads | 3,821 | 3,820 | 137,141 | 53,831 |
| Audit bundles verified | 441 | 732 | 735 | 499 |
| Feed requests | 1,912 | 3,018 | 9,028 | 2,905 |
| Semantic commits | 2,073 | 2,084 | 93,793 | 33,559 |
| Verdict commits | 67 | 58 | 2,048 | 983 |
| Aborts | 47 | 45 | 1,762 | 2,936 |
| Excluded | 5 | 5 | 2 | 11 |
| Honest replicas ever abstaining | 0 | 0 | 0 | 0 |
| Decided within 30 s | 2,186 of 2,186 | 2,186 of 2,186 | 97,553 of 97,553 | 37,445 of 37,445 |
| Latency p50, p99, maximum (s), as in 5a | 4.3, 9.2, 11.2 | 3.6, 8.1, 10.6 | 3.9, 10.4, 16.6 | 5.2, 11.1, 15.7 |
| Longest time without a decision (s) | 15.5 | 13.5 | 7.1 | 6.5 |
| 1a, 1b, 1d | pass | pass | pass | pass |
| 1c | **fail**, not read | pass | pass | pass |
| 2a, 2b, 3a, 3b, 4, 5a, 5b, 6, 7a | pass | pass | pass | pass |
| 7b, 8a | **fail**, timed out | pass | pass | pass |
| 8b | **fail** | pass | pass | pass |

Submissions include retries. A claim that got `429` keeps its first submission time.

## Failures

1. **An audit exceeded the read timeout.** Four audits that began during the partition returned
   after 10.5 to 11.5 s. The search for rationales added up to 4 s to the read.
2. **A withheld rationale cost an audit 4 s**, even on an idle cluster. The recorder's 400 final
   audits, 8 at a time, therefore ran out of its 60 s, and it never read the final feed. That caused the
   failures of 1c, 7b and 8a; no response contradicted them.

Commit aa09564 fixes both, and run A was repeated with the same seed and schedule. Two things in the
harness changed between the runs. The recorder made the same final reads 50 at
a time, beside the final feed. And the script that swaps a replica's key now waits for the old process
to exit: the first time, the new node found its port in use and replica 5 stayed down.

## Review of the change to the final reads

The design review, which had no part in the checker, examined that change. The version with 8
readers was never committed, so the evidence is the code and the reports of both runs of A.

No assertion changed: the sample is still 400 claims, 7b counts 400 assertions in both reports, 8b
applies its 10 s to each request, and 1c compares the whole feed whenever it is read. **But 50
readers did loosen the check.** The final reads share a deadline of 60 s. That allows a mean of 1.2 s
per claim with 8 readers and 7.5 s with 50, so the audits of 4 s would have passed unfixed, in 32 s.
The repeat of run A therefore shows the fix of failure 1, and not that of failure 2.

The recorder is back at 8 readers; the final feed still runs beside them. On one loaded machine at
537133e (11 claims/s for 40 s, seed 4711, replica 10 withholding and node 5 killed) the final reads
took 10.8 s, and their 400 audits a median of 0.19 s and at most 0.45 s. No check failed; check 4 had no
exclusion to examine.

## Slow in the first pass, though no promise is broken

- In run B the node with a 56 s old disk took 34.6 s to be ready, and the one with an empty disk 17 s.
  Only the second installed a snapshot.
- At 500/s these 2-core machines are near their capacity while a node recovers (94% median CPU at
  the end of run B), and the gateways answered `429` to about 15% of the submission requests.
- In run A the nodes used 66 to 75% of their 2 cores in the last half minute of the load.
  The cause was not profiled.

## The second pass

A, B and C ran once each at commit 6ca9482, with the recorder's 8 final readers and seeds 70301,
70302 and 70303. Machine sizes, loads, Byzantine replicas and fault times were those of the method.
The faults were permuted over the honest nodes, and the random ones were drawn again.

| Fault | A | B | C |
|---|---|---|---|
| Clocks an hour ahead, behind | 11, 0 | 4, 9 | |
| Power loss, random node | 4 | 3 | |
| Power loss, all nodes\* | yes | yes | yes |
| Power loss, then an empty disk | 8 | 3 | |
| Power loss, then an old disk | 6 | 0 | |
| Pause | 2 and 7 | 2 | |
| Two-way partition | 1, 2, 8, 9, 10, 12 against the rest and the gateways\* | 5 and 10 isolated | 2, 5, 7, 10, 12 against 1, 3, 6, 8\* |
| One-way partition | 3 and 11 cannot send | 3, 5, 7, 9, 10, 11 cannot send to the other seven\* | |
| Disk at 20 operations/s | 12 | 12 | |
| Full disk | 4 | 6 | |
| Policy change | yes | yes | yes |
| Excluded replica replaced with a new key | 5 | 2 | |
| Machine replaced by an empty one | 3 | 7 | |

The empty machine's node started as the load ended, so only the final reads overlap its recovery.

| | A | B | C |
|---|---|---|---|
| Requests | 10,515 | 265,009 | 98,265 |
| Submissions | 2,476 | 117,788 | 43,076 |
| of which `409`, `429`, `503` | 112, 0, 3 | 4,727, 4,274, 0 | 1,997, 524, 17 |
| Claim reads | 3,801 | 137,036 | 51,761 |
| Audit bundles verified | 728 | 737 | 494 |
| Feed requests | 2,888 | 8,835 | 2,678 |
| Semantic commits | 2,045 | 93,828 | 34,466 |
| Verdict commits | 56 | 1,895 | 800 |
| Aborts | 50 | 1,862 | 1,016 |
| Excluded | 5 | 2 | 11 |
| Ever abstaining | none | none | 0, which flips |
| Decided within 30 s | 2,150 of 2,150 | 97,549 of 97,549 | 36,263 of 36,263 |
| Latency p50, p99, maximum (s), as in 5a | 3.7, 8.1, 10.6 | 3.8, 8.7, 13.1 | 5.0, 14.7, 21.0 |
| Longest time without a decision (s) | 11.8 | 7.3 | 8.5 |
| 1a, 1b, 1c, 1d | pass | pass | pass |
| 2a, 2b, 3a, 3b, 4 | pass | pass | pass |
| 5a, 5b, 6 | pass | pass | pass |
| 7a, 7b, 8a, 8b | pass | pass | pass |

No check had a violation. Run A completed its 400 final audits with 8 readers and a withholding
replica, which shows the fix of failure 2. Both nodes with a full disk stopped with "no space left on
device" and recovered after a restart. No other node exited by itself or logged an error.

- One audit in B began 0.1 s before all nodes lost power, and returned `200` after 4 s without the
  rationales of three honest replicas. Check 7b applies to the final reads only, so it does not count this.
- C's p99 was 14.7 s, against 11.1 s in the first pass. The cause was not profiled; median CPU use
  was 88% around the power loss.
- The gateways answered `429` to 3.6% of B's submission requests and 1.2% of C's.

## The third pass

Commit 059e0fe refuses an audit whose rationales are unreachable. A, B and C ran once each at that
commit, with seeds 70401, 70402 and 70403, unchanged checks and the fault table of the method. The
random faults were drawn again: power loss on node 3 in A; power loss on 11 and a pause of 6 in B.

| | A | B | C |
|---|---|---|---|
| Requests | 10,435 | 266,514 | 97,484 |
| Submissions | 2,473 | 119,889 | 42,600 |
| of which `409`, `429`, `503` | 105, 0, 1 | 4,907, 5,467, 11 | 1,941, 426, 4 |
| Claim reads | 3,782 | 137,792 | 51,450 |
| Feed requests | 2,830 | 7,483 | 2,684 |
| Audit bundles verified | 722 | 728 | 497 |
| of which without an honest rationale | 0 | 0 | 0 |
| Audits refused with `503` | 14 | 1 | 1 |
| Semantic commits, verdict commits, aborts | 2,056, 35, 40 | 93,349, 2,293, 2,368 | 34,417, 761, 921 |
| Excluded | 5 | 2 | 11 |
| Ever abstaining | none | none | 0, which flips |
| Decided within 30 s | 2,131 of 2,131 | 97,974 of 97,974 | 36,088 of 36,088 |
| Latency p50, p99, maximum (s), as in 5a | 3.6, 8.4, 10.7 | 3.9, 8.9, 13.5 | 4.9, 13.0, 17.9 |
| Longest time without a decision (s) | 12.8 | 7.4 | 7.3 |
| All 16 checks | pass | pass | pass |

No check had a violation. Both nodes with a full disk stopped with "no space left on device" and
recovered after a restart. No other node exited by itself or logged an error.

Every refused audit began during an outage and ended after 8 s. The second pass had one incomplete
bundle in 1,959, and no schedule deliberately starts an outage between an audit's read and its
rationale requests. These runs therefore show no regression, but do not prove the fix on their own;
`TestAuditIsRefusedWhenRationalesAreUnreachable` covers that case.
