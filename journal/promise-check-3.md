# Checking the promises of rules version 3

The [previous check](promise-check.md) split its last runs over two commits, repeated its one hard restore in an easier form, and never
combined adversaries with faults of the infrastructure. This one runs every schedule on one commit in 14 minutes, so that it can be
repeated whole after a fix. Its author wrote none of the product's code.

No pass found a second outcome, a lost record outside the accepted loss, a failed policy check, a stale read, a wrong payment or hold, an unjustified exclusion,
or a `429` that took effect. **All five promises hold in all 23 runs of the last pass.** Four runs fail another check; see [Open failures](#open-failures).

| Pass | Commit | First seed | Runs | Requests | Decisions | Holds | Late dissents | Resolutions | Transfers | Attempts left after `429` |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 58fa221 | 112001 | 23 | 2,365,046 | 448,126 | 39,138 | 94 | 21,111 | 262,164 | 5,479 |
| 2 | a4281df | 113001 | 23 | 2,383,749 | 448,955 | 39,934 | 120 | 21,443 | 262,177 | 5,383 |
| 3 | bb4c631 | 114001 | 23 | 2,172,137 | 446,940 | 38,953 | 87 | 21,308 | 263,471 | 5,998 |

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

Pass 3 had to cost less, and took 13 minutes and 52 core-hours on 56 machines. Its schedules, limits and declared periods are unchanged. In damage, migration, liars, restore
and rolling, the runs at both rates shared 13 machines of 6 cores. A run without faults of the machines began 25 to 40 s after the previous load instead of 70 s, and so overlapped more of its final reads.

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

The columns are for pass 3, except the last. Commit 0e16dc1 has the table of passes 1 and 2. *Refused* counts the attempts whose first submission got `429`. A claim *lacked ballots* if its first attempt
needed a person, and the ballots that were missing or abstained for a cause other than the policy could have completed a semantic commit.
That is an upper bound on the claims that reached an adjuster only because of the infrastructure: it includes hard claims that would have done so anyway.
Without a fault, 2% to 4% of these claims need a person.

| Schedule | Rate | p99 of 5a (s) | p99 of 5c (s) | Refused | Original claims | Needed a person | Lacked ballots | Failed checks | Pass 2: p99 of 5a; of 5c; refused; lacked ballots; failed checks |
|---|---|---|---|---|---|---|---|---|---|
| healthy | 11 | 7.0 | 7.0 | 0 | 567 | 20 | 0 |  | 6.9; 6.9; 0; 0 |
| sites | 11 | 8.5 | 8.5 | 0 | 1,016 | 49 | 15 |  | 11.3; 11.3; 0; 15 |
| sites | 500 | 25.0 | 19.5 | 18,527 | 43,456 | 2,275 | 1,084 |  | 34.9; 20.1; 16,045; 1,028; **5a** |
| dead | 11 | 7.6 | 11.6 | 0 | 895 | 63 | 48 |  | 7.2; 10.6; 0; 52 |
| dead | 500 | 19.6 | 25.8 | 15,210 | 38,805 | 2,905 | 2,277 | **10a, 11** | 35.1; 27.5; 22,163; 2,320; **5a** |
| exhaust | 11 | 12.6 | 17.6 | 0 | 551 | 22 | 17 |  | 13.0; 16.0; 0; 12 |
| exhaust | 500 | 15.4 | 17.1 | 10,168 | 23,834 | 893 | 266 |  | 20.1; 20.4; 5,357; 547 |
| disrupt | 11 | 11.4 | 12.9 | 0 | 535 | 28 | 25 |  | 11.9; 13.4; 0; 35 |
| disrupt | 500 | 17.8 | 20.2 | 9,664 | 24,041 | 1,434 | 1,126 |  | 12.4; 21.0; 0; 1,238 |
| liars | 11 | 9.5 | 9.5 | 0 | 481 | 32 | 25 |  | 9.0; 9.0; 0; 20 |
| liars | 500 | 12.3 | 12.3 | 468 | 21,883 | 1,357 | 1,037 |  | 12.9; 12.9; 0; 1,017 |
| providers | 11 | 16.3 | 25.4 | 1,604 | 2,731 | 106 | 9 |  | 22.6; 25.6; 1,653; 141 |
| providers | 500 | 18.5 | 21.2 | 10,664 | 51,712 | 2,026 | 120 |  | 18.5; 20.6; 10,692; 147 |
| links | 11 | 6.1 | 26.3 | 956 | 2,735 | 94 | 3 |  | 63.3; 77.5; 2,191; 0; **5a, 5c, 5e, 10a** |
| bursts | 11 | 4.8 | 25.7 | 3,308 | 4,430 | 146 | 0 |  | 35.2; 101.8; 4,075; 0; **5a, 5c, 10a** |
| damage | 11 | 9.3 | 9.3 | 0 | 732 | 24 | 0 |  | 9.9; 9.9; 0; 0 |
| damage | 500 | 19.3 | 16.9 | 9,212 | 32,524 | 1,406 | 340 | **8a** | 24.0; 18.2; 7,012; 401 |
| restore | 11 | 9.0 | 9.0 | 0 | 744 | 26 | 0 | **7b** | 9.4; 9.4; 0; 0; **7b** |
| restore | 500 | 19.9 | 19.9 | 3,997 | 34,373 | 1,298 | 0 | **7b** | 17.2; 17.2; 908; 0; **7b** |
| rolling | 11 | 9.0 | 9.0 | 0 | 954 | 37 | 0 |  | 9.7; 9.7; 0; 0 |
| rolling | 500 | 11.0 | 11.0 | 0 | 45,798 | 1,686 | 46 |  | 10.7; 10.7; 0; 25 |
| migration | 11 | 8.3 | 8.3 | 0 | 694 | 26 | 0 |  | 9.0; 9.0; 0; 0 |
| migration | 500 | 20.9 | 18.5 | 8,955 | 30,257 | 1,146 | 0 |  | 22.4; 20.0; 10,225; 0 |

In all, 92,733 attempts were refused at first, and 6,438 of 363,748 original claims lacked ballots. 5,920 of those were in the five schedules with four cut-off, dead or Byzantine replicas.
In every run, at least 99.8% of the attempts were decided within the 30 s of 5a and of 5c. The longest wait was 50.4 s, in dead at 500.
In links and bursts, 5a is low only because it counts from the end of the declared overload, so 5c is the figure to read.
At 500 claims a second, exhaust, disrupt and restore refuse many more claims than in pass 2. The cause was not isolated.

Only Byzantine replicas were excluded. In rolling at 500, honest replica 2 became `abstaining` at 22 s, under rules version 2 and a minute before the activation. No honest replica did under version 3.
The highest peak of an honest node's memory was 1,824 MiB. Both upgrades showed `rules 3 await activation`, and all 13 nodes halted in each restore.

## Open failures

1. **Ordering stalled for over 6 s** (10a in dead at 500), just after three of the nine remaining nodes were slowed. From 32 s, seven probes of `/readyz` reported that no
   node completed a round. The schedule declares an overload there, and no outage. One such probe failed in pass 1. The likely cause is the full load in flight on the link that drops to 20 Mbit/s.
2. **A revoked token was accepted by the other gateway** (11 in dead at 500). `token revoke` ran during that stall, timed out after 8 s, and warned that the revocation was not yet certified.
   The other gateway accepted three further requests for `/v1/token`, and refused the token from 4 s after the command. The docs allow this. But the command **exits with 0**, so a script cannot tell.
   Two changes followed, which no pass covers. The command now fails in that case. Reading the code also showed that a gateway without a recent quorum read still answered
   `/v1/token` and `/v1/activity`. It now refuses the first, and omits all claim data from the second.
3. **The restore loses rationales** (7b). It resets 12 disks, and the promise covers 4. The runbook says so, and `status` reported the lost segments.
4. **Check 8a in damage at 500** counts 98 refused connections to the killed gateway. All began before it listened again, but the recorder saw them fail up to 0.6 s after the declared period,
   and the check uses that time. This shows no fault of the product. The check was not changed.

## Fixed

| Found in | Failure | Remedy |
|---|---|---|
| a rehearsal on one machine | In providers, a claim waited up to 26 s for its `429`, and one request took 36 s. | f0211e4 |
| pass 1 | With the nodes split 7 to 6, a gateway that reached all of them stayed ready, beside a fault budget of −3 (10a). | a2638f2 |
| pass 1 | The wait for the revocations and the read itself had separate timeouts, so a read took up to 16 s (8b). | a2638f2 |
| pass 2 | One burst on links of 10 Mbit/s collapsed the committee: 73% of the admitted attempts met the 30 s, and gateways lost their quorum. | d6edd87, 5e7358a, 5b6d069 |
| pass 2 | At 500 claims a second, a backlog cleared too slowly: 94% met 5a in sites and dead. | ddf5e21 |
| pass 2 | A brownout during a burst made up to 141 of 2,851 claims need a person. In pass 3 it was up to 9 of 2,731. | afc8246, ddf5e21 |

One result did not recur, and nothing shows that it is fixed: in a rehearsal the migration at 500 took 17 s, so only 97.8% met 5a.
Three rehearsals of pass 3 failed checks of timing and availability while all their nodes shared three overloaded cores. The same schedules passed on separate machines.

The rehearsals also corrected check 8a twice. An invalid request may now get `503` around an outage, because a gateway needs a recent read of the revocations first.
`invalid_cursor` is now allowed for the cursor of a void page at any time, instead of for any cursor during the loss.

## Not covered

- Each run occurred once in a pass, and none had more than 115 s of load.
- Wrong clocks, full disks, paused nodes, several committees, replica replacement, retention and TLS at the gateways.
- Payments under adversaries, because a simulated cluster owes nothing. Payout limits and queue leases.
- Whether a timely honest vote counted, and whether an abort follows from the decision rule.
- The scripts that start the machines and inject the faults depend on the test site, and are not in the repository.
