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

| Pass | Commit | Runs | Requests | Decisions | Result |
|---|---|---|---|---|---|
| 1 | a4a729a, 5741ed7, b426e72 | A twice, B, C | 409,875 | 139,455 | [two failures](#failures-of-passes-1-to-3) |
| 2 | 6ca9482 | A to C | 373,789 | 136,018 | one incomplete audit, which no check counted |
| 3 | 059e0fe | A to C | 374,433 | 136,240 | no violation |
| 4 | c65a7c1 | A to E | 459,694 | 166,887 | no violation |
| 5 | 7677b6b | A, B | 273,096 | 99,560 | no violation |
| 6 | 971c739 | A to E | 463,827 | 165,793 | no violation |
| 7, final | fd924d5 | A to E | 458,799 | 166,092 | no violation; [ordering stalled for 6 s](#anomalies) |

The commit rule, the rationale codec and files, block storage, state transfer and backpressure changed
between passes 3 and 4. Each later pass followed a change of the code, and used new seeds.

## Promises

The last column counts the assertions of pass 7. Every check passed in passes 4 to 7. Check 4 has
no assertion in runs D and E, in which no replica was excluded.

| Check | Promise | Assertions |
|---|---|---|
| 1a | Every decision and event that a gateway returns has a certificate of 9 replicas that verifies from the original `cluster.json`, also across key changes. Simulated decisions say so. | 836,818 |
| 1b | A claim ID commits at most once. There is one log. | 1,016,732 |
| 1c | A certified record survives crashes, restarts, partitions and the loss of up to 4 disks. | 166,118 |
| 1d | `(claim_id, attempt)` is the idempotency key: equal content gets the same decision, other content `409`. Attempt k+1 follows only an abort of k, within `max_attempts` and before any later amendment. An amendment needs its original. | 508,092 |
| 2a | Every commit passes the policy's rules, codes and tiers, with at least 9 supporters. Only a semantic commit has a payout, and honest amounts bracket it. | 169,057 |
| 2b | A policy change applies to claims admitted afterwards, and a decision names its policy. | 166,097 |
| 3a | A history is decided in submission order. A claim that got `503` is never admitted after a later one. A batch of amendments is admitted in order, up to its first failure. | 336,042 |
| 3b | A read returns the latest decision or refuses, on any gateway. | 274,738 |
| 4 | A replica is excluded only with evidence that verifies offline and holds no narrative. Divergence, a lost disk or a false accusation excludes nobody. | 234 |
| 5a | With at most 4 faulty replicas and a healed network, 99% of claims are decided within 30 s. Clocks need not agree. | 1 a run |
| 5b | Every admitted claim is decided. | 205,120 |
| 6 | The feed is in log order with no gap or repetition, with or without a filter, and a cursor works on every gateway, also after its restart. | 323,705 |
| 7a | An audit bundle matches its certificate, and its signed votes support the commit. | 3,062 |
| 7b | Honest rationales survive the loss of 4 disks. An audit holds them all or is refused. | 3,067 |
| 8a | Errors have a documented status and a `code`; `429` and `503` have `Retry-After`. | 448,646 |
| 8b | A read ends within 10 s. | 235,137 |

These were checked in the nodes' logs and metrics, and held in passes 4 to 7:

- A full disk or a corrupt store stops a node with a message that names the cause. It recovers after
  a restart, with `store/` moved away in the second case.
- A node with a corrupt shard file keeps running and rebuilds shards.
- A node with an old or empty disk becomes ready under load, and `set-policy` and `replace-replica` work under load.
- No node's log holds a narrative, and no honest replica became `abstaining`.
- 2 GiB suffice: the highest peak of a node's last process in a run was 1.35 GiB.

The documents also promise the following, which this check does **not** cover: the speed figures,
calibration rates and the return from `abstaining`, that an abort follows from the decision rule,
canonicalization, real model endpoints, batch input files, the console, gateway TLS, metrics, client key
changes, reinstatement, several committees, rolling upgrades, restoring the whole cluster, failed fsyncs,
a corrupt shard index, and store corruption that only a later read finds. The attacks under "Limits" in
`docs/guarantees.md` did not run. No run had wide-area delay, a log above 100,000 records, or 20 KB
rationales above 50 claims a second.

### Changes to the checker before pass 4

It gained the batches of 3a and the bracket of 2a, and 7b now covers every audit instead of the final
400. It also accepts two things that it refused: no response from a gateway while that gateway is
killed, and equivocating headers that differ only in their signature, as `docs/certificates.md` says.
The lead, who did not write those two changes, reviewed them and found them as strict as the promises.

## Method

Thirteen virtual machines of 2 cores ran one node each. A fourteenth, of 8 cores, ran two gateways and
the recorder. Processors differed between machines and traffic was tunnelled, so latencies are only
indicative. Models were simulated with the default 0.5 to 8 s latency. A power loss drops unsynced
writes. The schedules keep Byzantine replicas and unrecovered disks together at 4 or fewer. A pass takes
about 15 minutes.

| Run | Load | Rationales | Byzantine behaviors |
|---|---|---|---|
| A | 11.1/s for 185 s | 20 KB | `equivocate`, `withhold` |
| B | 500/s for 185 s | 200 bytes | `invalid`, `forge` |
| C | 500/s for 55 s | 200 bytes | `flip`, `collude`, `stall`, `equivocate` |
| D | 50/s for 160 s | 20 KB | none |
| E | 500/s for 55 s | 200 bytes | `inflate`, `skew`, `poison`, `mute` |

`equivocate` and `invalid` begin 25 s after the node's start. The seed draws the load, the replicas
and the order of the transient faults. Times are planned seconds from the start of the load; steps ran up
to a few seconds late. An asterisk marks an outage: the 30 s of check 5a start again at its end.

### Schedules of A and B

| Fault | Time and length |
|---|---|
| Clocks skewed | from 2 to the end |
| Power loss of one node | 8 to 12 |
| Power loss, then an empty disk | 15 to 18 |
| 8 ranges of 64 bytes overwritten in a running node's shard file | 21 |
| Power loss of all nodes\* | 57 to 60 |
| Power loss, then the disk's state at 6 | 72 to 74 |
| Power loss, then the same corruption in the store's tables, blobs and logs | 109 |
| The excluded replica replaced with a new key | 115 |
| Machine replaced by an empty one | requested at 120; its node starts at about 162, under load |
| Pauses; a disk at 20 operations/s; a full disk | 9 and 6 s; 12 s; 9 s |
| Six nodes cut off\* | in A both ways and from the gateways, 10 s; in B they cannot send, 7 s |
| Two nodes cut off | 8 s; in A they cannot send, in B both ways |
| One gateway killed | 4 s |
| Policy change | adds a tier and a rule, and allows 2 attempts |

Columns name the pass and the run, and cells the replicas.

| | 4A | 5A | 6A | 7A | 4B | 5B | 6B | 7B |
|---|---|---|---|---|---|---|---|---|
| Seed | 81101 | 81201 | 81301 | 81401 | 81102 | 81202 | 81302 | 81402 |
| Byzantine replicas | 0, 5 | 1, 11 | 4, 3 | 4, 10 | 8, 3 | 7, 10 | 6, 0 | 1, 11 |
| Clock an hour ahead, behind | 7, 3 | 8, 9 | 7, 2 | 11, 3 | 0, 10 | 4, 9 | 8, 2 | 5, 2 |
| Power loss | 12 | 7 | 1 | 12 | 11 | 12 | 1 | 4 |
| Power loss, then an empty disk | 2 | 0 | 0 | 7 | 6 | 1 | 11 | 9 |
| Corrupt shard file | 9 | 5 | 10 | 8 | 1 | 3 | 9 | 0 |
| Power loss, then an old disk | 1 | 4 | 6 | 0 | 9 | 8 | 5 | 7 |
| Corrupt store | 11 | 2 | 11 | 1 | 4 | 0 | 4 | 10 |
| Machine replaced | 12 | 7 | 1 | 12 | 11 | 12 | 1 | 4 |
| Pause | 4 at 95; 8 at 96 | 6 at 80; 10 at 81 | 5 at 80; 8 at 81 | 6 at 25; 5 at 26 | 12 at 80; 7 at 81 | 6 at 95; 11 at 96 | 10 at 95; 7 at 96 | 12 at 80; 6 at 81 |
| Slow disk | 6 at 80 | 3 at 25 | 9 at 95 | 2 at 40 | 2 at 40 | 2 at 25 | 12 at 25 | 3 at 25 |
| Full disk | 10 at 81 | 12 at 26 | 12 at 96 | 9 at 41 | 5 at 41 | 5 at 26 | 3 at 26 | 8 at 26 |
| Two-way partition | 2 4 7 9 10 11 at 40 | 0 1 2 3 8 12 at 40 | 2 4 5 8 10 12 at 25 | 1 2 6 7 11 12 at 95 | 6 7 at 25 | 5 9 at 40 | 2 4 at 80 | 3 5 at 40 |
| One-way partition | 9 11 at 25 | 8 9 at 95 | 6 11 at 40 | 5 9 at 80 | 0 2 4 5 7 11 at 95 | 0 1 4 5 9 12 at 80 | 2 4 5 7 8 10 at 40 | 0 3 5 6 9 11 at 95 |
| Gateway killed at | 68 | 90 | 68 | 90 | 90 | 68 | 53 | 68 |
| Policy changed at | 76 | 55 | 76 | 38 | 55 | 38 | 55 | 38 |

In 4A the machine was not replaced, because the test infrastructure refused the request. The next step
then deleted the running node's directory, and replica 12 stayed down. Passes 5 to 7 cover that fault.

### Schedules of C, D and E

A power loss of all nodes\* lasts 3 s. In C's partition\* of 6 s the Byzantine replicas reach both sides.
D loses 12 of the 13 disks, the first four during a power loss of all nodes, so the final audits of
its early claims need rebuilt shards. Before each later loss, all nodes were ready with complete archives.

| | 4C | 6C | 7C | 4D | 6D | 7D | 4E | 6E | 7E |
|---|---|---|---|---|---|---|---|---|---|
| Seed | 81103 | 81303 | 81403 | 81104 | 81304 | 81404 | 81105 | 81305 | 81405 |
| Byzantine replicas | 2, 9, 4, 12 | 10, 2, 6, 0 | 1, 3, 5, 0 |  |  |  | 10, 1, 8, 7 | 6, 1, 2, 3 | 3, 0, 11, 9 |
| Clock an hour ahead, behind |  |  |  |  |  |  | 4, 0 | 12, 9 | 7, 12 |
| Power loss of all nodes at | 15 | 36 | 36 | 20; 102 | 20; 110 | 20; 100 | 36 | 14 | 36 |
| Four disks lost |  |  |  | 8 2 7 12 at 20; 1 4 6 5 at 85; 10 11 9 3 at 152 | 7 11 8 4 at 20; 10 5 0 6 at 85; 3 12 9 1 at 152 | 6 3 7 10 at 20; 0 4 12 9 at 85; 11 8 2 1 at 152 |  |  |  |
| Five honest nodes cut off from four | 3 5 6 8 11 at 36 | 1 7 8 9 11 at 15 | 4 8 10 11 12 at 15 |  |  |  |  |  |  |
| Gateway killed at |  |  |  |  |  |  | 14 | 36 | 14 |
| Policy changed at | 7 | 8 | 10 | 44 | 36 | 51 | 26 | 29 | 27 |

## Results

Submissions include retries. A claim that got `429` keeps its first submission time. Latency is
counted as in 5a.

### Pass 7, the final one

| | A | B | C | D | E |
|---|---|---|---|---|---|
| Requests | 10,485 | 262,974 | 77,420 | 29,317 | 78,603 |
| Submissions, batches | 2,570, 16 | 117,600, 1,003 | 33,599, 261 | 9,450, 91 | 35,296, 265 |
| Submissions with `409`, `429`, `503` | 98, 0, 0 | 4,879, 3,260, 0 | 1,523, 250, 0 | 368, 0, 0 | 1,483, 0, 0 |
| Claim reads | 3,836 | 134,979 | 40,867 | 12,234 | 39,941 |
| Feed requests | 2,738 | 8,067 | 2,018 | 6,342 | 2,426 |
| Audits verified, refused | 718, 5 | 723, 0 | 472, 2 | 680, 0 | 469, 0 |
| No response from the killed gateway | 175 | 6,048 | 0 | 0 | 5,566 |
| Semantic commits | 2,088 | 93,177 | 27,402 | 8,079 | 26,841 |
| Verdict commits, aborts | 41, 51 | 2,314, 2,505 | 780, 848 | 134, 188 | 1,225, 419 |
| Excluded | 4 | 1 | 0 | none | none |
| Decided within 30 s | all 2,173 | all 97,851 | all 29,017 | all 8,401 | all 28,403 |
| Latency p50, p99, maximum (s) | 3.6, 9.5, 13.5 | 3.9, 8.9, 13.4 | 5.0, 12.9, 19.1 | 3.3, 8.2, 10.1 | 4.4, 9.2, 10.2 |
| Longest time without a decision (s) | 11.4 | 7.4 | 7.5 | 5.0 | 4.7 |

### Pass 6

| | A | B | C | D | E |
|---|---|---|---|---|---|
| Requests | 10,266 | 265,228 | 79,291 | 30,156 | 78,886 |
| Submissions, batches | 2,446, 18 | 119,898, 1,052 | 35,674, 298 | 9,677, 84 | 35,233, 273 |
| Submissions with `409`, `429`, `503` | 102, 0, 0 | 4,912, 5,178, 1 | 1,604, 2,429, 0 | 418, 0, 0 | 1,337, 0, 0 |
| Claim reads | 3,697 | 134,869 | 40,641 | 12,464 | 40,069 |
| Feed requests | 2,780 | 8,084 | 2,003 | 6,731 | 2,636 |
| Audits verified, refused | 714, 5 | 723, 0 | 467, 0 | 683, 0 | 464, 0 |
| No response from the killed gateway | 144 | 6,401 | 0 | 0 | 5,031 |
| Semantic commits | 2,033 | 93,182 | 27,538 | 8,091 | 27,238 |
| Verdict commits, aborts | 41, 33 | 2,157, 2,208 | 686, 782 | 148, 202 | 1,082, 372 |
| Excluded | 4 | 6 | 0 | none | none |
| Decided within 30 s | all 2,106 | all 97,424 | all 28,986 | all 8,441 | all 28,620 |
| Latency p50, p99, maximum (s) | 3.6, 8.1, 8.8 | 3.8, 8.4, 13.6 | 5.3, 12.8, 17.8 | 3.3, 8.1, 10.3 | 4.5, 10.1, 11.5 |
| Longest time without a decision (s) | 10.5 | 8.2 | 6.7 | 4.7 | 5.7 |

### Pass 5

| | A | B |
|---|---|---|
| Requests | 10,821 | 262,275 |
| Submissions, batches | 2,626, 15 | 117,994, 1,001 |
| Submissions with `409`, `429`, `503` | 95, 0, 0 | 4,989, 3,611, 4 |
| Claim reads | 3,825 | 134,250 |
| Feed requests | 3,030 | 7,705 |
| Audits verified, refused | 714, 6 | 709, 0 |
| No response from the killed gateway | 142 | 6,316 |
| Semantic commits | 2,134 | 92,893 |
| Verdict commits, aborts | 47, 31 | 2,123, 2,332 |
| Excluded | 1 | 7 |
| Decided within 30 s | all 2,212 | all 97,231 |
| Latency p50, p99, maximum (s) | 3.6, 8.1, 11.3 | 3.8, 8.6, 15.6 |
| Longest time without a decision (s) | 11.4 | 7.7 |

### Pass 4

| | A | B | C | D | E |
|---|---|---|---|---|---|
| Requests | 10,203 | 264,709 | 77,360 | 29,113 | 78,309 |
| Submissions, batches | 2,524, 16 | 119,658, 934 | 33,747, 251 | 9,728, 90 | 35,230, 301 |
| Submissions with `409`, `429`, `503` | 104, 0, 2 | 5,067, 4,316, 3 | 1,573, 438, 0 | 437, 0, 0 | 1,384, 0, 0 |
| Claim reads | 3,766 | 136,437 | 40,608 | 12,468 | 40,211 |
| Feed requests | 2,572 | 6,355 | 2,079 | 5,627 | 1,892 |
| Audits verified, refused | 718, 6 | 719, 0 | 468, 0 | 677, 0 | 467, 0 |
| No response from the killed gateway | 135 | 6,164 | 0 | 0 | 4,921 |
| Semantic commits | 2,086 | 92,565 | 27,456 | 8,243 | 26,987 |
| Verdict commits, aborts | 40, 36 | 2,575, 3,300 | 722, 782 | 132, 173 | 1,290, 500 |
| Excluded | 0 | 8 | 12 | none | none |
| Decided within 30 s | all 2,162 | all 98,328 | all 28,956 | all 8,546 | all 28,699 |
| Latency p50, p99, maximum (s) | 3.8, 8.2, 10.5 | 3.8, 8.3, 12.9 | 4.5, 9.9, 15.1 | 3.3, 8.5, 10.7 | 4.7, 10.5, 12.2 |
| Longest time without a decision (s) | 10.2 | 7.4 | 4.7 | 4.9 | 5.5 |

## Anomalies

None breaks a promise.

- **Ordering stalled for 6 s in 7A although a quorum was connected**, from 24 to 30, and for about 2 s
  more from 33. Replica 4 was equivocating, 10 was withholding, and 7 had recovered from an empty disk at 21.
  Replicas 6 and 5 were paused from 25 and 26; the stall began a second earlier and ended before they
  resumed. The start of the schedule was run again to sample one node's metrics. Rounds, otherwise 48 a
  second, nearly stopped for 3.4 s after the pauses and for 4.5 s at the last resume, each time with one
  leader timeout. The cause was not established. The argument for promise 5 allows 5 s for ordering a
  submission, and the longest time in virtual time on a fast network was 2.4 s. No claim in 7A took over 13.5 s.
- In every run B, most nodes' `quorate_incarnation_conflicts_total` reached 102 to 132 after the one
  rollback. The runbook said "expected once", and now speaks of one burst.
- In pass 7 at 500/s, a node was ready 6.8 s after an empty disk at 18 s, 12.2 s after a rollback, and
  16.2 s after its machine's replacement. In pass 1 a rollback took 34.6 s.

## Failures of passes 1 to 3

1. **An audit exceeded the read timeout** (pass 1, run A). Four audits that began during a partition returned
   after 10.5 to 11.5 s. The search for rationales added up to 4 s to the read.
2. **A withheld rationale cost an audit 4 s**, even on an idle cluster. The recorder's 400 final
   audits, 8 at a time, therefore ran out of its 60 s, and it never read the final feed. That failed
   1c, 7b and 8a; no response contradicted them.
3. **An audit lacked three honest rationales** (pass 2, run B). It began 0.1 s before all nodes lost power
   and returned `200`. Check 7b then covered only the final reads.

Commit aa09564 fixes the first two, and A was repeated with the same seed and schedule. That repeat used 50
final readers instead of 8. The design review found that this **loosened the check**: audits of 4 s would
have passed unfixed. The recorder went back to 8 readers, and pass 2 shows the fix of failure 2.
Commit 059e0fe refuses an audit whose rationales are unreachable, and
`TestAuditIsRefusedWhenRationalesAreUnreachable` covers failure 3.
