# Checking the promises from outside

The product's own history checker shares its verifier, formats and assumptions, and runs on one machine,
where killing a process keeps its page cache. The module `conformance/` is a second client and checker,
written from the documentation and the published schemas, and run on separate machines with power loss.
The certified log fixes the order of all writes, so linearizability reduces to finding a history prefix
for each read, and needs no search.

| Pass | Commits | Runs | Requests | Decisions | Resolutions | Transfers |
|---|---|---|---|---|---|---|
| 1 to 7, format 1 | a4a729a to fd924d5 | | 2,813,513 | 1,010,045 | | |
| 8 and 9 | c697014 to 7a94725 | | 3,772,071 | 232,708 | 4,959 | 173,759 |
| 10 | 357ad32 | 33 | 3,621,917 | 539,254 | 14,159 | 321,135 |
| 11 | e1983b8 | 4 | 487,482 | 150,581 | 3,119 | 117,885 |
| 12 | 76df4b5 | 35 | 1,955,763 | 577,687 | 12,883 | 333,410 |
| 13 | f01cd5a | 21 | 1,336,527 | 386,404 | 7,771 | 286,366 |
| 14 | 72ec80e | 16 | 674,444 | 219,087 | 6,089 | 43,939 |

Pass 12 found one wrong answer, which f01cd5a fixed. Passes 13 and 14 together repeated every run, and found no
second outcome, lost record, failed policy check, stale read, wrong payment or unjustified exclusion.
**Two targets are missed**, for latency under attack and for a bridge's traffic.
[Open failures](#open-failures) and [Not covered](#not-covered) qualify this result.

## Promises

[conformance/README.md](../conformance/README.md#checks) defines each numbered check.

| Promise | Checked by |
|---|---|
| A certified decision never changes or disappears, also across the upgrade, and retries are idempotent. | 1a to 1d |
| Every commit passes the policy that it pinned, with its facts and history. | 2a, 2b |
| A history is decided in order, and a read is current or refused. | 3a, 3b |
| Exclusion needs evidence that verifies offline. | 4 |
| On a healed network, 99% of claims are decided within 30 s, and all eventually. | 5a, 5b |
| The feed has no gap or repetition, and its cursors survive restarts and the upgrade. | 6 |
| An audit holds the signed first and second ballots, and the honest rationales after 4 lost disks. | 7a, 7b |
| Errors are documented, and a read ends within 10 s. | 8a, 8b |
| Resolutions are checked, idempotent and ordered against retries and amendments. | 9a |
| A payer that crashes or reads the log again pays exactly what is owed. | 9b, and a payer process |
| The queue holds exactly the histories that need a person. Record times never decrease. | 9c, 9d |
| After an accepted loss, no void record is served. | 1b in run G |
| Partitions and pauses abort under 1% of claims, and at most triple the traffic. | replay, metrics |
| Under four adversaries, p99 is at most 10 s, ordering pauses at most 2 s, and a node needs 2 GiB. | recording, metrics |
| Nodes with capped links catch up after a burst. | run B |
| No restore or operator's mistake changes an answer silently. | runs R and G, and the [runbook rehearsal](documented-limits.md#runbooks) |

## Method

In passes 12 to 14, thirteen virtual machines of 8 cores formed sites of 5, 4 and 4 nodes, with a round trip of
80 ms between sites and an MTU of 1500. Three more machines in the third site ran the recorder, two gateways with
TLS, and the replays. Traffic was tunnelled at the cost of the nodes' CPU, so latencies are only indicative.
Each schedule ran on two clusters at once on the same machines, at 11 and at 500 claims a second, so run P500 is
schedule P at 500. CPU use stayed at or below 83%. Pass 10 had 4 cores, which it saturated, and pass 11 had 6.
Both had an MTU of 60,000. The seeds of passes 10 to 14 start at 94100, 95200, 96300, 97400 and 98500.

Models took 0.5 to 8 s and wrote 20 KB. The adversaries' runs used the simulator. The others used
`conformance model`, because a simulated cluster owes nothing. Resolutions raced retries and amendments. Besides the
recorder's payer, a separate process booked the payments in SQLite, received SIGKILL every 0.3 to 4 s, and was
compared with the feed at the end. It was killed 3,182 times in passes 12 to 14. As in passes 8 and 9, the final
reads had 90 s instead of the default 60 s; B had 120 s and S had 240 s.

| Run | Load (s) | Schedule, in seconds from the start of the load |
|---|---|---|
| H | 50 | No fault. |
| X | 50 | 15: four nodes killed. |
| P | 140 | 10–45: nodes 0–5 cut from 7–12, while node 6 reaches all. 55–95: two sites cut from each other. 102–112: a site of 4 isolated. 120–135: the site of 5 isolated. |
| C | 140 | 8–16: two nodes cannot send. 22–28: five cannot receive. 36–47: 2% loss and 20 ms more delay at all nodes. 48–59: a disk at 20 operations a second. 56: policy change. 60–67: five models down. 76: a gateway killed. 86 and 118: power loss of all nodes. After the second, one node has an empty disk, and three have backups from 6 or 73. |
| S | 200; S500: 11 | 10–190: five nodes paused. |
| U | 50 | 20: all processes of bec2ce3 killed, and the new binary started. 23: power loss of all nodes during the migration. 27: restart. |
| B | 3, at 500 only | All nodes capped at 10 Mbit/s for 87 s. |
| D | 60 | 8–18: five disks full. 30: four disks corrupted, two of them under a running node, then repaired as the error message says. |
| K | 60 | Clocks wrong by +1 hour, ±1 day, −2.2 years and +9.5 years, with three restarts. 50: clocks corrected. |
| M | 60 | Two committees. 4: change to two of three admins. 10: policy change. 15–25: three machines down. 33: a replica replaced. 48: all nodes of one committee killed. |
| G | 90 | 28: all nodes restored to backups from 15. 38: `accept-loss` by two of three admins. |
| R | 60 | 30: all nodes killed. Two return with empty disks, and ten with backups from 5, 14 or 22. 38: the only current disk returns. |
| `late`, `rush`, `disrupt` | 50 | Four replicas run that adversary, or both `disrupt` and `late`. |
| E | 50 | One replica each runs `equivocate`, `invalid`, `withhold` and `flip`. The first two are excluded. |
| F | 50 | One replica each runs `forge`, `stall`, `mute` and `collude`. |

## Results

A claim is *lost* if its first attempt missed a semantic commit, and got one in a replay without faults.
That is an upper estimate, because a replay's hedges can draw other answers; H shows that error. Claims that the
changed policy rejected are left out. Latency includes retries after `429`, and restarts at the end of an outage.
U's outage lasted until a gateway was ready, about 16 s after the kill. Even H has a p99 near 10 s, because about 2% of
the workload are amendments that the policy forbids, which wait for a whole window.

Each cell holds the p99 in seconds, then the lost claims among the decided first attempts, then any failed checks.

| Run | Pass 12, at 11 | Pass 12, at 500 | Last pass | At 11 | At 500 |
|---|---|---|---|---|---|
| H | 9.5; 0 of 581 | 10.6; 21 of 25,821 | 14 | 10.6; 0 of 643 | 10.6; 20 of 25,671 |
| X | 10.3; 18 of 551 | 10.8; 1,050 of 25,905 | 14 | 10.4; 22 of 609 | 11.0; 1,099 of 25,764 |
| P | 10.9; 0 of 1,595 | 12.4; 341 of 71,592 | 13 | 10.6; 6 of 1,612 | 11.9; 294 of 71,502 |
| C | 10.4; 4 of 1,618 | 15.4; 276 of 71,145 | 13 | 10.5; 1 of 1,484 | 15.2; 258 of 71,025 |
| S | 12.4; 1 of 2,021 | 8.5; 3 of 5,521 | 13 | 12.2; 2 of 2,067 | 9.4; 4 of 5,769 |
| U | 6.5; 1 of 596 | 14.7; 21 of 24,777 | 13 | 6.2; 0 of 583 | 13.0; 20 of 24,506 |
| B |  | 31.0; 3 of 1,420; **5a, 7b** | 13 |  | 28.7; 0 of 1,461 |
| D | 10.9; 5 of 649 | 17.9; 416 of 30,453 | 13 | 10.4; 4 of 707 | 15.2; 375 of 30,071 |
| K | 10.6; 0 of 674 | 10.9; 12 of 30,570; **1d** | 13 | 10.4; 0 of 696 | 10.7; 28 of 30,975 |
| M | 10.4; 1 of 695 | 12.9; 404 of 31,086 | 13 | 10.7; 4 of 681 | 12.3; 425 of 30,895 |
| G | 10.4; 1 of 1,036 | 11.5; 33 of 45,116 | 13 | 9.1; 0 of 1,008 | 11.4; 16 of 45,192 |
| R | **halted** | 18.4; replay unfinished; **7b** | 13 | 10.9; 1 of 664; **7b** | 18.5; 383 of 30,446; **7b** |
| `late` | 10.9; 46 of 557 | 11.5; 1,441 of 26,151 | 14 | 10.9; 38 of 561 | 11.7; 1,465 of 25,948 |
| `rush` | 9.0; 17 of 581 | 10.2; 784 of 25,812 | 14 | 7.1; 21 of 578 | 10.4; 772 of 25,916 |
| `disrupt` | 11.0; 1 of 561 | 11.1; 1 of 25,512 | 14 | 10.9; 0 of 630 | 11.1; 3 of 25,187 |
| `disrupt` and `late` | 12.1; 30 of 620 | 13.6; 1,109 of 25,839 | 14 | 12.1; 18 of 595 | 13.4; 1,143 of 25,772 |
| E | 8.0; 26 of 555 | 10.4; 1,401 of 25,756 | 14 | 10.4; 46 of 621 | 10.5; 1,435 of 26,190 |
| F | 10.4; 7 of 588 | 11.0; 358 of 25,782 | 14 | 10.6; 7 of 571 | 10.9; 368 of 25,696 |

- No claim expired, and no honest replica was excluded. The highest peak of a node's memory was 1,749 MiB.
- The median node's ordering paused for over 2 s only in outages, and never under an adversary or a partial partition.
- Most lost claims became verdict commits. Lost aborts were at most 0.14% of the claims in P and S, and 1.3% in X.
- A few replays failed, at most 5 in a run. Their claims are not counted as lost.

On 76df4b5, the four stored plans of the attack search also passed in the simulator at 500 claims a second,
`scripts/check-rules-activation.sh` passed on one machine, and 20,000 simulation seeds from 700000 passed.

On 72ec80e, one of 20,000 seeds from 800000 failed: in 805521 a replica acknowledged a second block of a slot. That block was
certified, but one signer had crashed between its fsync and its broadcast, so the check had not seen its signature. A first repair
of the check (f429dbf) could have hidden double signing. The check now uses such signatures only to excuse other replicas.
On 4bf0f28, the same 20,000 seeds passed, and all 25 mutants were caught.

## Open failures

1. **Across sites, four adversaries exceed a p99 of 10 s.** `disrupt` with `late` reached 12.1 s at 11 claims a
   second, and 13.6 s at 500. `late` cost up to 8.3% of the claims their semantic commit.
2. **The only bridge of a partition sends about 4 times its normal traffic**, 6.5 to 7.5 instead of 1.7 Mbit/s.
   The target is 3 times.
3. **B is at the limit of promise 5.** Pass 13 decided 99.9% of its attempts within 30 s. Pass 12 decided 95.6%, or 99.2%
   without the retries after `429`, and 15 of its final audits got `503` before a repeat succeeded. No commit between
   them addressed this.
4. **R loses rationales**, so nearly half of 7b's assertions fail. It resets 12 disks, and the promise covers 4.
5. **One surviving disk does not always suffice.** In pass 12's R11, it held 295 of the 296 certified records. The
   gateways answered `503 log_conflict` from then on, which is the documented behaviour until `accept-loss`. That
   run has no checked history, and is missing from the counts. **Pass 13's R is easier:** the surviving node was killed 1 s
   after the others, so that it held every record.

## Fixed

| Pass | Failure | Remedy |
|---|---|---|
| 12 | In K500, a batch that raced its original was refused with `unknown_original`, yet a later line of that history was committed (1d). The client of bec2ce3 has the same code. | f01cd5a |
| 10 | In G, a gateway returned a void certificate 9 s after the accepted loss (1b), and submissions waited for ever across it. | eb41d34, 55678f9 |
| 10 | In M, a valid client key got `403 client_key_revoked` after a restart of all nodes. | eb41d34 |
| 10 | Audits were slow while nodes were dead or withheld shards, so the final reads timed out. | d98868a |
| 10 | On saturated machines, C500, D500, K500 and U500 decided only 54% to 78% of their attempts within 30 s, and other runs at 500 also missed 5a. | d68b6a6 changed admission, but later passes also had more cores and a cheaper mock model. **They do not show that this is fixed.** |

Pass 10 also had faults of its own: the next schedule overlapped the final reads of some runs. M500 thereby lost its
final feed, so its many failed checks prove nothing either way. [budget-and-loss-review.md](budget-and-loss-review.md)
has the faults that a review of the code found.

## Not covered

- 72ec80e lengthens the window after large commits. Only H, X and the adversaries ran on it, so the other
  schedules last ran on f01cd5a.
- Each run occurred once in a pass, and none had more than 200 s of load.
- Saturated CPUs after pass 10, and a long pause while 500 claims a second continue.
- Searched attacks and Byzantine relays on real processes.
- Adversaries together with infrastructure faults, or with payments.
- Rules activation and retention on separate machines, and more than one accepted loss.
- Large claims, the console and trained models.
- Whether an abort follows from the decision rule.

## Earlier passes

Passes 1 to 7 ran without wide-area delay; this file at bec2ce3 has their schedules. Passes 1 and 2 found that an
audit could exceed the read timeout, wait 4 s for a withheld rationale, or omit unreachable ones, which aa09564 and
059e0fe fixed. One repeat used 50 final readers instead of 8. That would have passed the slow audits unfixed, so the
recorder went back to 8. Passes 3 to 7 found no violation, but tried only the faults that the design had foreseen.

This file at 357ad32 describes passes 8 and 9, and an earlier rehearsal of the runbooks with operators' mistakes.
They found that reading an overturn stopped all nodes, and that a lagging node recommended `accept-loss`. They left
open that `disrupt` made honest nodes send up to 385 Mbit/s, that a partition's bridge sent 9.6 times its normal
traffic, and that five abstaining replicas aborted the claims in flight.
