# Checking the promises of rules version 4

This repeats the schedules of the [third check](promise-check-3.md) on one machine, with the same faults, declared periods and limits. A model developer ran it while others were fixing bugs,
so the runs cover three builds between 223ca2b and d1867c9.

No run found a second outcome, a lost record outside the accepted loss, a failed policy check, a wrong payment or hold, an unjustified exclusion, or a `429` that took effect.
Ten of the 13 schedules pass every check in at least one run, three of them only after a failed run with a higher load. Each schedule met the 30 s in some run, and five runs missed them.

## Method

Each of the 13 nodes had its own network namespace, in sites of 4, 3, 3 and 3 with a round trip of 80 ms. All of them shared **seven cores** with their model endpoints, two gateways and the recorder, on
a machine that other work kept busy. Those cores decide about 100 claims a second. A rate of 40 to 60 leaves some capacity for a backlog, and 500 was out of reach.

| Fault | How it was made |
|---|---|
| Delay, partition, slow link | A forwarder on a TUN device, packet filters, and a token bucket with a queue of 100 ms |
| Slow disk | A limit on the operations of an ext4 loop device |
| Power loss | A shutdown of each node's ext4 without a flush of its journal, which drops unsynced writes. The devices were in memory, so a disk's own cache was not modeled. |
| Busy processor | The node shared one core with four busy loops. |

In schedules without a power loss, the other nodes kept their data in memory. A failed `token revoke` was repeated, and check 11 counts from the answer that the revocation is certified.

## Results

Every run after the harness worked is listed. In those marked *overlap*, the final reads of one run shared the cores with the load of the next.

| Schedule | Rate | p99 of 5c (s) | Longest (s) | Refused | Original claims | Needed a person | Lacked ballots | Failed checks |
|---|---|---|---|---|---|---|---|---|
| healthy | 40 | 9.7 | 10.4 | 0 | 2,095 | 82 | 0 | |
| sites, overlap | 40 | 23.7 | 27.9 | 0 | 3,425 | 254 | 141 | |
| dead | 60 | 22.1 | 23.8 | 0 | 4,613 | 654 | 584 | |
| exhaust | 11 | 30.8 | 36.7 | 0 | 533 | 20 | 4 | **5c, 7b, 8a, 9c** |
| exhaust, on ten cores of which the adversaries had two | 11 | 20.1 | 22.1 | 0 | 533 | 17 | 0 | **7b, 8a, 9c** |
| disrupt, overlap | 40 | 41.6 | not seen | 0 | 1,899 | 86 | 19 | **3b, 5c, 7b, 8a, 9c** |
| disrupt | 11 | 23.6 | not seen | 0 | 539 | 21 | 0 | **8a** |
| liars, overlap | 40 | 23.3 | 27.8 | 0 | 1,747 | 187 | 147 | **7b, 8a, 9c** |
| liars | 11 | 13.4 | 15.2 | 0 | 458 | 47 | 31 | |
| providers, overlap | 40 | 27.3 | 69.1 | 3,679 | 5,613 | 253 | 2 | **5a, 5e** |
| providers | 11 | 24.7 | 33.4 | 1,632 | 2,785 | 118 | 5 | |
| links, overlap | 11 | 37.0 | 49.4 | 2,302 | 2,525 | 105 | 0 | **5a, 5c, 5e** |
| links, the same seed | 11 | 21.3 | 25.7 | 1,408 | 2,629 | 119 | 0 | |
| bursts, overlap | 11 | 26.8 | 49.4 | 4,416 | 4,166 | 172 | 0 | |
| damage | 40 | 27.4 | 27.4 | 39 | 2,586 | 103 | 0 | |
| restore | 60 | 34.2 | 38.3 | 1,039 | 4,200 | 191 | 0 | **5a, 5c, 7b** |
| restore, overlap | 40 | 27.2 | 31.2 | 304 | 2,813 | 125 | 0 | **7b** |
| rolling | 60 | 13.8 | 19.1 | 0 | 5,526 | 237 | 31 | 3a, until the check was corrected |
| migration | 60 | 14.9 | 17.7 | 563 | 3,653 | 139 | 0 | |

The highest peak of an honest node's memory was 913 MiB. In damage, the harness overlooked the repair that one node had named, so that node stayed down for 12 s. An earlier damage run ended with an error of the harness.
Nine rehearsals ran beside other clusters or with a starved forwarder. One ended early, and the others failed checks of timing and availability. A few more were stopped unchecked.

Five runs followed at 8e595bb, one at a time on ten cores that other work partly shared.

| Schedule | Rate | p99 of 5c (s) | Longest (s) | Admitted attempts within 30 s | Busy share of the cores | Failed checks |
|---|---|---|---|---|---|---|
| exhaust | 11 | 33.6 | 37.2 | 616 of 665 | 91% | **5c, 7b, 8a, 9c** |
| disrupt | 11 | 27.4 | 34.4 | 695 of 698 | 80% | |
| restore | 11 | 11.6 | 13.3 | 655 of 655 | 39% | **7b** |
| liars | 40 | 12.3 | 13.7 | 2,252 of 2,252 | 75% | |
| providers | 40 | 24.2 | 48.9 | 6,604 of 6,614 | 64% | |

## The four failures of the third check

| Run | Now |
|---|---|
| dead, 10a and 11 | It passes at 60 claims a second. That is much closer to the slowed link's capacity than 500, so it is an easier run. A [steeper drop on four nodes](bugs/slowdown-delays-admitted-claims.md) no longer stalls ordering either. |
| damage, 8a | It passes at 40. The check is unchanged. |
| restore at both rates, 7b | It fails, as it must. Only the surviving disk and three backups hold shards from after 14 s, and [four shards cannot rebuild a segment](limits-without-a-fix.md#no-machine-holds-the-data) that needs five. At 40, all 77 incomplete audits lack only rationales from before the restore. |

## Other failures

1. **Saturated processors.** The cores were at least 95% busy in exhaust and in each failed run with an overlap. The failures of 5c there are an [open bug](bugs/saturated-processors-delay-claims.md).
   7b, 8a and 9c fail together when the 400 final audits take over 60 s. In the second run of exhaust, 31 remained.
2. **A backlog needs spare capacity.** In providers at 40 and restore at 60, the refused claims needed over 30 s at about 100 decisions a second. In restore, 5c counts from a `503` during the outage, and 313 of the 324
   slowest attempts got `429` after it.
3. **The recorder stops waiting 60 s after the load.** Under rules version 4, each attempt in disrupt can wait 20 s for withheld ballots, so four attempts of one claim outlast that. At 11, the recorder canceled one request
   after 0.3 s (8a). At 40, one attempt was decided after the final feed, and a later read showed it (3b). The timeout was not changed.
4. **Check 3a was wrong** in rolling. An upgraded gateway refused a batch with `rules_inactive`, and the check blamed it for a decision on other content under one of its IDs. It now compares the content.
   For that code it also accepts a decision on content that another request may have submitted, which a rehearsal showed. It still finds [an amendment after a failed line](bugs/amendment-after-failed-line.md) in 3f16028.

An additional schedule found that [a slow bridge stops ordering](bugs/slow-bridge-stops-ordering.md).

## Further checks at b64821e

| Check | Result |
|---|---|
| A separate checker of 40,451 requests, in 15 minutes on 13 nodes and three gateways, with 236 faults and admin commands | All 85 checks passed. |
| 300 random operator steps on two committees of four nodes, with 146 accepted losses | The cluster always served again, and lost only what was accepted. Power losses were `SIGKILL` with the data in memory. |
| The upgrades from all three releases, on 13 nodes | No record or total changed, and the bundles of every rules version verified. |
| Simulation seeds 2,300,000 to 2,319,999, at 20cbe3e, which has the same simulated code | All passed. |

## Not covered

- Any rate above 60, and any one commit with all schedules.
- All that the third check did not cover. The harness depends on the test machine, and is not in the repository.
