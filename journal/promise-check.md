# Checking the promises from outside

The product's own history checker shares its verifier, formats and assumptions, and runs on one machine,
where killing a process keeps its page cache. The module `conformance/` is a second client and checker,
written from the documentation and the published schemas, and run on separate machines with power loss.
The certified log fixes the order of all writes, so linearizability reduces to finding a history prefix
for each read, and needs no search.

| Pass | Commits | Requests | Decisions | Resolutions | Transfers |
|---|---|---|---|---|---|
| 1 to 7, format 1 | a4a729a to fd924d5 | 2,813,513 | 1,010,045 | | |
| 8 | c697014 (P, U, C), a73a9c5 (S, adversaries) | 2,265,622 | 114,342 | 2,384 | 86,309 |
| 9 | 487b48e, and 7a94725 for C | 1,506,449 | 118,366 | 2,575 | 87,450 |

Passes 8 and 9 found no second outcome, lost record, failed policy check, stale read, wrong payment or
unjustified exclusion. **Pass 9 is not clean:** run C500 breaks promise 5, and several targets are missed.
[Open failures](#open-failures) lists them.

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
| A payer that crashes or reads the log again pays exactly what is owed. | 9b |
| The queue holds exactly the histories that need a person. Record times never decrease. | 9c, 9d |
| Partitions and pauses abort under 1% of claims, and at most triple the traffic. | replay, metrics |
| Under four adversaries, p99 is at most 10 s, ordering pauses at most 2 s, and a node needs 2 GiB. | recording, metrics |
| The service adds at most 1.5 s at p99 across sites, and capped nodes catch up after a burst. | `quorate bench` |
| No restore or operator's mistake changes an answer silently. | [runbooks](#runbooks) |

## Method

Thirteen virtual machines of 4 cores formed sites of 5, 4 and 4 nodes, with a round trip of 80 ms between
sites and an MTU of 1500. A machine of 8 cores in the third site ran two gateways and the recorder. Traffic
was tunnelled at the cost of the nodes' CPU, so latencies are only indicative. Models took 0.5 to 8 s and wrote
20 KB. The adversaries' runs used the simulator. The others used `conformance model`, because a simulated
cluster owes nothing. The payer's crashes were simulated inside the recorder.

Seeds were 92101 to 92118 in pass 8, and 93401 to 93418 in pass 9. Several clusters often shared the machines.
That saturated their CPUs in both runs C, and in pass 9 during `late`, `rush`, E and U11. In pass 9, P's
partitions also applied to S while it was paused. The final reads had 90 s instead of the default 60 s.

| Run | Claims a second | Schedule in pass 9, in seconds from the start of the load |
|---|---|---|
| P | 11 for 180 s | 18–58: nodes 0–5 cut from 7–12, while node 6 and the gateways reach all. 66–118: two sites cut from each other. 124–138: a site of 4 isolated. 150–170: the site of 5 isolated. |
| S11, S55 | 11 for 205 s; 55 for 10 s | 10–190: five nodes paused. |
| `disrupt`, `late`, `rush` | 11 for 60 s | Four replicas run that adversary. |
| E | 11 for 60 s | One replica each runs `equivocate`, `invalid`, `withhold` and `flip`. The first two are excluded. |
| U11, U500 | 11 or 500 for 60 s | 22: all processes of bec2ce3 killed, and the new binary started. 28, in U500: power loss of all nodes during the migration. |
| C11, C500 | 11 or 500 for 150 s | 9–18: two nodes cannot send. 24–30: five cannot receive. 38–50: 2% loss and 160 ms between two sites. 44–56: a disk at 20 operations a second. 58: policy change. 62–69: five models down. 78: a gateway killed. 88 and 120: power loss of all nodes. After the second, one node has an empty disk, and 3 (C11) or 5 (C500) have backups from 6 or 75. |

Pass 8 had other replicas, slightly longer partitions, no power loss in U500, and six restored disks in C11 too.

## Results

A claim is *lost* if its first attempt missed a semantic commit, and got one in a replay without faults.
That is an upper estimate, because a replay's hedges can draw other answers. Claims that the changed policy
rejected are left out. Latency restarts at the end of an outage.

| Run | Pass 8: lost | p99 (s) | Pass 9: lost | p99 (s) | Failed checks in pass 9 |
|---|---|---|---|---|---|
| P | 10 of 2,406 | 10.3 | 2 of 1,974, no abort | 10.3 | none |
| S11 | 31 of 2,290 | 13.6 | 2 of 2,212, no abort | 10.2 | none |
| S55 | 0 of 524 | 9.9 | 0 of 522 | 8.6 | none |
| `disrupt` | 0 of 712 | 11.7 | 0 of 680 | 11.9 | none |
| `late` | 31 of 710 | 10.8 | 36 of 690 | 12.0 | none |
| `rush` | 17 of 706 | 9.7 | 23 of 664 | 10.1 | none |
| E | not replayed | 9.9 | 40 of 730 | 10.9 | 7b, 8a, 9c |
| U11 | not replayed | 11.4 | 1 of 619 | 17.7 | none |
| U500 | 47 of 29,744 | 34.1 | 57 of 29,670 | 24.6 | 8a |
| C11 | 18 of 1,657 | 11.1 | 17 of 1,698 | 10.3 | none |
| C500 | 4,066 of 66,127 | 58% within 30 s | 670 of 72,970 | 69.2 | 5a, 7b, 8a |

- U500's outage is counted until the nodes were ready, 27 s after the kill. Counted from 13 s after
  the kill, as first planned, only 84% of its attempts were decided within 30 s.
- In U500 and C500, 8a fails because the recorder ran out of its 20,000 file descriptors. In C500 five
  requests were also still open at the recorder's deadline.
- C500 loses six disks, more than 7b allows, and 10 of its 524 assertions failed.
- With models of exactly 500 ms, the service added 905 ms at p99. On the saturated machines it added 2.2 s.
- The highest peak of a node's memory was 1.5 GiB. `disrupt` paused ordering for no more than 2 s.

## Open failures

1. **C500 decided only 70% of its attempts within 30 s.** The count includes the time that clients spent retrying
   `429`. The saturated machines did not work off the backlog of one outage before the next began.
2. **Across sites, four adversaries exceed a p99 of 10 s.** Under `disrupt`, five honest nodes also send 270 to
   385 Mbit/s each.
3. **The only bridge of a partition sends 9.6 times its normal traffic**, 16.4 instead of 1.7 Mbit/s, and ordering
   pauses for 5 s at the onset. With two sites cut, the third sends 3.1 times as much for 20 s, then up to 2.7 times.
4. **Five abstaining replicas abort the claims in flight.** A model outage of 7 s aborted 12 claims in C11.
   In pass 8's C500, the `state_lost` abstentions of six restored nodes cost about 2,800 claims their semantic commit.
5. **Audits are slow in run E.** Eight readers did not finish 400 audits in 90 s in either pass, so the
   recorder's last reads timed out. That is what fails its three checks. The cause was not established.
6. **With all nodes capped at 10 Mbit/s, a burst of 2,000 claims takes 115 s.** The nodes do catch up while capped,
   but ordering pauses for up to 13 s. That run was stopped during its final reads, so its outcomes are unchecked.

## Fixed in or after pass 8

| Failure | Remedy |
|---|---|
| At 4cff7ea, reading the stored row of an overturn stopped all 13 nodes. | 8b2cdd9 |
| A node that only lagged halted for 3 s and recommended `accept-loss`. | 864f8af; no node halted in pass 9's runs C |
| After a restart at 500 claims a second, nodes admitted 14,000 claims and decided none for 16 s. | d37b65a |
| The migration of 2,682 open claims took 22 s. | 8055c46; pass 9's took 14 s |
| A gateway of format 1 hung silently against upgraded nodes, and a new one reported its key as revoked during a failed migration. | fixed by fdd1b46, and not run again |
| The docs omitted the upgrade, restores of format 1, backups that predate a gateway's key, and the loss of rationales with six disks. | fdd1b46, 7aed22a |
| `/latest` showed a resolution before a later abort, which failed 3b nine times. | The answer is the one in force. The documentation and the check now require it. |

Pass 8's P was stopped by mistake during its last reads, and its C11 lacked rationales and ran out of time for them.

## Runbooks

These ran on one machine, with 13 nodes, before pass 9 and again at 487b48e. Each ended in a working cluster or in
a refusal that names the cause.

- Followed literally: restoring a node, restoring mixed ages with one newest disk, resolving a fork, accepting
  a loss (the generation starts and a void cursor is refused), replacing a replica, restoring across that
  replacement, restoring format 1, retention, exports, and revoking tokens and client keys.
- With mistakes: a rolling upgrade from format 1, 42 rounds of random kills around a migration, another node's
  backup, a copy of a running node, an edited `cluster.json`, one key on two nodes, void data that returns, old
  backups behind a fresh gateway, and `accept-loss` on a serving cluster.

One documented limit describes a wrong result under default settings: without `context_tokens`, a node can miss
that its server truncated the prompt.

## Not covered

The adversaries and runs P and S at 500 claims a second; searched attacks on real processes; an accepted loss under
load; wrong clocks, full or corrupt disks and the remaining adversaries on format 2; rules activation; several
committees or administrators; gateway TLS; the console; trained models; and whether an abort follows from the
decision rule. Only the runs C were repeated after 864f8af.

## Format 1

Passes 1 to 7 ran without wide-area delay; this file at bec2ce3 has their schedules. Passes 1 and 2 found that an
audit could exceed the read timeout, wait 4 s for a withheld rationale, or omit unreachable ones, which aa09564 and
059e0fe fixed. One repeat used 50 final readers instead of 8. That would have passed the slow audits unfixed, so the
recorder went back to 8. Passes 3 to 7 found no violation, but tried only the faults that the design had foreseen.
