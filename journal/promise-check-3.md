# Checking the promises of rules version 3

The [previous check](promise-check.md) split its last runs over two commits, repeated its one hard restore in an easier form, and never
combined adversaries with faults of the infrastructure. This one runs every schedule on one commit in 14 minutes, so that it can be
repeated whole after a fix. Its author wrote none of the product's code.

No pass found a second outcome, a lost record outside the accepted loss, a failed policy check, a stale read, a wrong payment or hold, an unjustified exclusion,
a `429` that took effect, or a revoked token that worked. **Promise 5 fails in four runs of the last pass**, and a brownout during a burst
makes work for adjusters; see [Open failures](#open-failures).

| Pass | Commit | First seed | Runs | Requests | Decisions | Holds | Late dissents | Resolutions | Transfers | Attempts left after `429` |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 58fa221 | 112001 | 23 | 2,365,046 | 448,126 | 39,138 | 94 | 21,111 | 262,164 | 5,479 |
| 2 | a4281df | 113001 | 23 | 2,383,749 | 448,955 | 39,934 | 120 | 21,443 | 262,177 | 5,383 |

One product fix follows a4281df: 8d43803, in the recovery of a replica with an empty disk at an epoch change. No pass covers it.

## Promises

[conformance/README.md](../conformance/README.md#checks) defines the checks. 5c to 5e, 10 and 11 are new, and a test shows that each can fail.

| Promise | Source | Checked by |
|---|---|---|
| A certified decision never changes or disappears, and retries are idempotent. | guarantees 1 | 1a to 1d |
| Every commit passes the policy that it pinned. | guarantees 2 | 2a, 2b |
| A history is decided in order, and a read is current or refused. | guarantees 3 | 3a, 3b |
| Exclusion needs evidence that verifies offline. | guarantees 4 | 4 |
| On a healed network 99% of claims are decided within 30 s, and every admitted one eventually. | guarantees 5 | 5a to 5c |
| A request that got `429` is void for good. Capacity is back 30 s after an overload. | deployment | 5d, 5e |
| Overload makes a claim wait or get `429`, and makes no work for an adjuster. | design | a count |
| The feed has no gap or repetition. Errors are documented, and a read ends in time. | API | 6, 8a, 8b |
| An audit holds the signed ballots, and the honest rationales after 4 lost disks. | guarantees | 7a, 7b |
| Resolutions, payments, the queue, record times and holds follow from the history. | records | 9a to 9e |
| A gateway's `/readyz` fails exactly when no claim can be decided. `status` shows stopped replicas. | API | 10a, 10b |
| A revoked token is refused on every gateway, also after its directory is restored. | API | 11 |
| An upgrade can be rolling, and `status` then says that rules 3 await activation. Format 1 migrates. | changelog | rolling, migration |
| A node repairs damaged files, or exits and names the repair. | stored formats | damage |
| A restore that lacks a certified record halts every node until `accept-loss`. | runbooks | restore |
| An honest node never exits otherwise, is ready at the end, and needs 2 GiB. | deployment | every run |

## Method

Five committees ran side by side on 70 virtual machines with an MTU of 1500. Each had 13 machines in sites of 4, 3, 3 and 3, with a round trip
of 80 ms between sites, and one more for the recorder and two gateways with keys of their own. Nodes had 2 cores at 11 claims a second and 7 at 500,
and `GOMEMLIMIT=1750MiB`. Traffic was tunnelled at the cost of the nodes' CPU, and processors differ by up to a factor of 2, so latencies are only indicative.

The load is that of `conformance record`, whose clients repeat a `429` or `503` after 1 s, without the growing delay that the docs advise.
Models took 0.5 to 8 s, wrote 20 KB, and erred together on hard claims. The three adversary schedules used the simulator, and the others
`conformance model`. Every schedule but migration revoked a token. Four faulty replicas were one of each site and family.

| Schedule | Load (s) | Faults, in seconds from the start of the load | Declared outage; overload |
|---|---|---|---|
| healthy | 60 | None. | |
| sites | 100 | 20–50: the site of 4 is lost. 35–50: another node's disk does 100 operations a second. 58–76: two sites are cut from the other two, and the gateways reach all. 84–100: one node bridges two groups of 6. | 58–76; 35–50 |
| dead | 90 | 10: four nodes are killed. 25–50: of the other nine, one has a disk of 20 operations a second, one a link of 20 Mbit/s with 30 ms more delay, and one four busy processes for each core. | none; 25–50 |
| exhaust | 55 | Four replicas run `exhaust` and `collude`. 25–50: as in dead, with 100 operations and 150 Mbit/s. | none; 25–50 |
| disrupt | 55 | The same with `disrupt` and `late`. | none; 25–50 |
| liars | 50 | One replica each runs `equivocate`, `invalid`, `withhold` with `flip`, and `forge` with `rush`. 25–29: power loss of all nodes. | 25–29 |
| providers | 115 | 20–50: every provider answers 429 to 1% of the claims, and beyond 200 calls in flight (2,000 at the higher rate). 25: a burst of 2,000. 28–50: six models take three times as long. 92–108: five models are down. | 92–108; 20–50 |
| links | 100 | From 5, every node has 10 Mbit/s. 15: a burst of 2,000. | none; 15–60 |
| bursts | 110 | The same, with a second burst at 60. | none; 15–105 |
| damage | 75 | 14: policy change. 20–34: power loss of all nodes; one returns empty and one with a backup from 10. 42: a gateway is killed, and its tokens are restored to before the revocation. 48: every file of at least 4 KiB is corrupted on those two nodes and two more, of which two are running. 62–66: power loss of all nodes. | 20–34, 62–66 |
| restore | 80 | 28: one node is killed. 30: the others are killed, so the first lacks certified records. 33: two return empty, and ten with backups from 5, 14 or 22. 38: the first returns. 55: `accept-loss`. | 30–55 |
| rolling | 105 | From 4aa2214. From 8, one node is upgraded every 5 s. 36 and 78: one gateway each. 84: `activate-rules`. | |
| migration | 70 | From bec2ce3. 20: all processes are killed under load, without the runbook's pause, and the new binary starts. 23–27: power loss of all nodes. 55: `activate-rules`. | 20–27 |

An outage or overload restarts the 30 s of check 5a. Only an outage restarts those of 5c, which count from the first submission that got no `429`.
For refused claims, 5a is thereby weaker than in the previous check. The periods were fixed before a schedule's first run, and no schedule changed afterwards.

## Results

The columns are for pass 2, except the last. *Refused* counts the attempts whose first submission got `429`. A claim *lacked ballots* if its first attempt
needed a person, and the ballots that were missing or abstained for a cause other than the policy could have completed a semantic commit.
That is an upper bound on the claims that reached an adjuster only because of the infrastructure: it includes hard claims that would have done so anyway.
Without a fault, 2% to 4% of these claims need a person.

| Schedule | Rate | p99 of 5a (s) | p99 of 5c (s) | Refused | Original claims | Needed a person | Lacked ballots | Failed checks | Pass 1: p99 of 5a; lacked ballots; failed checks |
|---|---|---|---|---|---|---|---|---|---|
| healthy | 11 | 6.9 | 6.9 | 0 | 613 | 13 | 0 |  | 7.3; 0 |
| sites | 11 | 11.3 | 11.3 | 0 | 1,005 | 44 | 15 |  | 10.7; 22; **10a** |
| sites | 500 | 34.9 | 20.1 | 16,045 | 43,120 | 2,283 | 1,028 | **5a** | 33.9; 1,068; **5a, 10a** |
| dead | 11 | 7.2 | 10.6 | 0 | 870 | 59 | 52 |  | 7.3; 44 |
| dead | 500 | 35.1 | 27.5 | 22,163 | 39,006 | 2,941 | 2,320 | **5a** | 33.7; 2,287; **5a, 10a** |
| exhaust | 11 | 13.0 | 16.0 | 0 | 488 | 21 | 12 |  | 12.4; 14 |
| exhaust | 500 | 20.1 | 20.4 | 5,357 | 24,073 | 986 | 547 |  | 15.9; 366 |
| disrupt | 11 | 11.9 | 13.4 | 0 | 537 | 36 | 35 |  | 12.2; 43 |
| disrupt | 500 | 12.4 | 21.0 | 0 | 24,132 | 1,428 | 1,238 |  | 13.5; 1,378 |
| liars | 11 | 9.0 | 9.0 | 0 | 473 | 32 | 20 |  | 9.6; 16 |
| liars | 500 | 12.9 | 12.9 | 0 | 21,827 | 1,351 | 1,017 |  | 11.5; 796 |
| providers | 11 | 22.6 | 25.6 | 1,653 | 2,851 | 235 | 141 |  | 15.5; 173 |
| providers | 500 | 18.5 | 20.6 | 10,692 | 51,775 | 1,911 | 147 |  | 18.4; 137 |
| links | 11 | 63.3 | 77.5 | 2,191 | 2,651 | 82 | 0 | **5a, 5c, 5e, 10a** | 58.9; 0; **5a, 5c, 5e, 8b, 10a** |
| bursts | 11 | 35.2 | 101.8 | 4,075 | 4,356 | 146 | 0 | **5a, 5c, 10a** | 33.1; 0; **5a, 5c, 8b, 10a** |
| damage | 11 | 9.9 | 9.9 | 0 | 730 | 31 | 0 |  | 11.7; 0 |
| damage | 500 | 24.0 | 18.2 | 7,012 | 32,576 | 1,427 | 401 |  | 17.9; 133 |
| restore | 11 | 9.4 | 9.4 | 0 | 751 | 26 | 0 | **7b** | 9.0; 0; **7b** |
| restore | 500 | 17.2 | 17.2 | 908 | 34,563 | 1,315 | 0 | **7b** | 14.3; 0; **7b** |
| rolling | 11 | 9.7 | 9.7 | 0 | 1,056 | 41 | 0 |  | 10.0; 0 |
| rolling | 500 | 10.7 | 10.7 | 0 | 45,930 | 1,717 | 25 |  | 10.7; 29 |
| migration | 11 | 9.0 | 9.0 | 0 | 619 | 26 | 0 |  | 16.9; 0 |
| migration | 500 | 22.4 | 20.0 | 10,225 | 30,581 | 1,090 | 0 |  | 26.1; 0; **8b** |

Only Byzantine replicas were excluded. In rolling at 500, an honest replica once got the standing `abstaining`.
The highest peak of an honest node's memory was 1,855 MiB. Both upgrades showed `rules 3 await activation`, and all 13 nodes halted in each restore.

## Open failures

1. **One burst on links of 10 Mbit/s collapses the committee** (5a, 5c, 5e, 10a). Only 73% of the attempts were decided within 30 s of a submission that
   was not refused, and 70% with two bursts. Gateways lost their quorum, and capacity returned only when the cap was lifted. In pass 1 the
   rationale channel filled every link: a node sent 50 KB for each claim instead of 13, audits included, while its vote delay was 16 s and it still reported room.
   The cause of that amplification was not found. The candidates are the repeat in the base code, and the reads of the survey, the repair and audits.
2. **At 500 claims a second, a backlog clears too slowly** (5a in sites and dead). 94% of the attempts were decided within 30 s of the fault's end.
   Admitted claims met the promise. A rehearsal on d77a68b passed both runs, with a p99 of 28.5 and 20.0 s. There, dead admitted 4,700 and 7,200 claims in the
   two periods of 5 s after the fault, and in pass 1 only 700 and 2,600. The client's send window and the pacing of admissions came between those commits,
   but the rehearsal also had an MTU of 60,000, so the cause is not isolated.
3. **A brownout during a burst makes work for adjusters** (providers at 11). The claims that are admitted before the nodes notice it abort as
   `insufficient_votes` or `expired`, when five or six models time out.
4. **The restore loses rationales** (7b). It resets 12 disks, and the promise covers 4. The runbook says so, and `status` reported the lost segments.

## Fixed

| Found in | Failure | Remedy |
|---|---|---|
| a rehearsal on one machine | In providers, a claim waited up to 26 s for its `429`, and one request took 36 s. | f0211e4 |
| pass 1 | With the nodes split 7 to 6, a gateway that reached all of them stayed ready, beside a fault budget of −3 (10a). | a2638f2 |
| pass 1 | The wait for the revocations and the read itself had separate timeouts, so a read took up to 16 s (8b). | a2638f2 |

Two results did not recur, and nothing shows that they are fixed. In the rehearsal the migration at 500 took 17 s, so only 97.8% met 5a.
In pass 1, one `/readyz` of dead at 500 failed while all nine nodes were running.

The rehearsals also corrected check 8a twice. An invalid request may now get `503` around an outage, because a gateway needs a recent read of the revocations first.
`invalid_cursor` is now allowed for the cursor of a void page at any time, instead of for any cursor during the loss.

## Not covered

- Each run occurred once in a pass, and none had more than 115 s of load.
- Wrong clocks, full disks, paused nodes, several committees, replica replacement, retention and TLS at the gateways.
- Payments under adversaries, because a simulated cluster owes nothing. Payout limits and queue leases.
- Whether a timely honest vote counted, and whether an abort follows from the decision rule.
- The scripts that start the machines and inject the faults depend on the test site, and are not in the repository.
