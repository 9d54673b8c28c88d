# Checking the promises of rules version 5

A model developer who wrote none of the product did this check. It recorded what clients send and receive on 13 nodes while parts fail, and checked the recording with `conformance/`, which shares no code with the product.
Unlike [the fourth check](promise-check-4.md), its driver is in the repository, and one run mixes all faults.

```sh
scripts/check-promises.sh DIRECTORY -seed SEED -duration 30m -rate 11.1
go test -C conformance -timeout 0 -run Planted . -check-arguments DIRECTORY/run/check-arguments
```

No run found a second outcome, a wrong payment or hold, a lost record or an unjustified exclusion. The runs found four bugs, which are fixed.
The last run, on the final build, passed 37 of the 38 checks. It **failed 1c**, because the feed was [too slow to read again](#the-last-run) within the recorder's 60 s. No run of 30 minutes on that build passed every check. [Rules version 6](#rules-version-6) has the later runs.

## The promises

[The checker's README](../conformance/README.md#checks) defines each check. Those in bold are new.

| Promise | Source | Checks |
|---|---|---|
| A certified decision never changes or disappears, and a request can be repeated. | Brief | 1a to 1d, 6 |
| Every commit passes the checker. | Brief | 2a, 2b, 7a |
| A history is decided in order, and a read is current or refused. | Brief | 3a, 3b |
| An exclusion has evidence. | Brief | 4 |
| 99% of claims are decided within 30 s, and a refused one has no effect. | Brief, API | 5a to 5e |
| Nothing becomes owed while a missing ballot could dispute it, unless a waiver is in force. | Guarantees | 9e to 9h, **9j** |
| The payments follow from the records, and a payer that crashes pays exactly what is owed. | API | 9b, **now for every page between its cursors** |
| A payment that the feed shows is in the bucket, and survives the loss of all disks with its cursor. | Archive | **12a**, and **the driver's last step** |
| Payments wait while the archive is down, and decisions do not. | Archive | **12a to 12c** |
| No honest rationale is lost, and an evicted claim stays auditable. | Rationales, archive | 7b, **7c** |
| A membership follows from an admin's command, and a decision counts only the voters of its epoch. | Membership | 1a, **13** |
| An erasure is final, respects legal holds, and leaves the records and totals. | Erasure | **14** |
| Resolutions, the review queue, reviews and times follow their rules. | Records | 9a, 9c, 9d, 9i |
| Errors, timeouts, readiness, the status and revocations are as documented. | API | 8a, 8b, 10a, 10b, 11 |

## Method

The cluster, its mock providers, SeaweedFS and the recorder shared five cores, with all data in memory. The load was the brief's peak of 11.1 arrivals a second with rationales of 20 KB. At 15 a second beside four liars, the cores were 90% busy.
[The README](../conformance/README.md#the-fault-run) lists the faults. Outages of the quorum, of a gateway and of the archive are declared to the checker, and no overload is.

`quorate node` runs no adversary beside real models, and only a cluster with real models owes anything. The liars therefore run `internal/sim/byzantinenode`, a test command that adds the adversary hooks to the production node.
A proxy makes the bucket's faults, and the recorder bypasses it. It can thus read the bucket's checkpoint after every page of payments, also while the cluster cannot.

Each certificate repeats its chain of epochs, about 4 KB for each membership change. The first recording had 3 GB after 8 minutes, so recordings now hold each distinct chain once.

## Runs

| Seed | Load | Build | Verdict |
|---|---|---|---|
| 1 | 8 min at 15/s | before the new checks | Liars, their replacement and waivers only. 9c and 12c failed by errors of the checker, and the rest passed. Its first report, by an unfinished checker, also failed 1a and 7b. |
| 2 | 30 min | a028e031 | **Failed** 5a, 5c, 7b, 7c, 8b, 9a, 10a and 12c. It also showed the first bug below. |
| 3 | 3 min | with the first fix | **Failed** 9a by the second bug, and the loss of all disks by the fourth. |
| 5 | 91 s | with two fixes | Passed. Its driver waited for a payment after the restore, which hid the fourth bug. |
| 4 | 20 min | with two fixes | **Failed** 14 by the third bug. All 15,193 attempts were decided within 17.2 s. |
| 6 | 5 min | with all fixes | Passed, with only a full stop and a pause among the replicas' faults. |
| 17192 | 30 min | fba09264, the final one | **Failed** 1c by a timeout. |

During seed 2, other work exhausted the machine's memory for 150 s, and single writes to files in memory took up to 18 s. The first and the last violation of 7c, 8b, 10a and 12c lie in that period.
Only 96.3% of the attempts met the 30 s. With that period declared as an outage, all did, with a p99 of 15.5 s.

## Bugs

1. **A removed replica stopped eviction.** A commit in the review queue lacked the ballot of a liar, which the admin then removed. The nodes kept that claim and every later one for its late ballot. They now wait only for voters.
   No check failed: the nodes' metrics showed it.
2. **A repeated resolution got `409` after an erasure,** which states that it had no effect. The client could no longer compare its note. It now returns the record with `note_absence`.
3. **Erased text was served.** Seven reads that began up to 0.6 s after `erase-history` had returned got an audit or a note. The client took both from any one node, so a faulty node could have supplied them for ever.
   It now confirms with a quorum that the history is not erased. The batches of an export still lack that read.
4. **The payments feed was empty and `complete` after a restore,** until the archiver had written the new generation. I first took that for a documented wait, and let the driver wait.
   Another tester reported it as a defect, the feed now answers `503`, and the driver no longer waits.

After a kill, a node can also log that a shard file is missing which it seems to have deleted just before. I did not trace that, and no audit lost a rationale by it.

## Changes to existing checks

| Check | Change | Reason |
|---|---|---|
| The payer | A pass ends with a `complete` page. It loses its cursor less often as the log grows. | On a busy log the cursor never stops changing. Rereading at a fixed rate is quadratic. |
| 7b | During an archive outage, a bundle may mark an honest rationale as `rationale_unreachable`. | Five audits of just-evicted claims did so in seed 2, and two that were repeated later were complete. The docs named that member only for stopped nodes, so this is a relaxation. |
| 5a, 7b, 8a | `400` and `410` are allowed for a history that is erased by then. | The workload had no erasures before. |
| 9a | A waiting verdict commit's `suggested_cents` justifies `payout_decrease`. After an erasure, a request that differs only in its note may get the record. | The first rule is new in the product and the docs. The second follows from the second bug. |
| 9c | An item has no `suggested_cents` if its record finalizes an earlier claim. | The check expected that claim's suggestion on a held denial. |

## The last run

| Faults | Count |
|---|---|
| Episodes of replicas and providers | 27: two of each kind, and one with the liars |
| The liars' behaviors | `forge` and `withhold`, and then `equivocate`, `disrupt`, `invalid` and `mute`. Two were excluded. |
| Faults of a gateway, and of the archivers or the bucket | 26 and 16 |
| Membership changes, and erased histories | 15 and 94 |

| Traffic | Result |
|---|---|
| Requests, admin commands and reads of the bucket | 159,032 |
| Records | 32,016, with 23,299 decisions, 3,436 finalizations and 1,584 resolutions |
| Attempts decided within 30 s of their submission, or of the end of a declared outage | All 23,249. The p99 was 11.9 s, and the longest wait 17.1 s. |
| Payments, and the payer's transfers | 15,915 and 15,205, in 1,722 passes of which 483 crashed |
| Time from a decision or resolution to its payment, through all outages | 2.4 s at the median, and at most 212 s |
| Audits of evicted claims | 2,336 bundles, and 280 answers of `503`, none of them more than 30 s from an outage |
| The loss of all disks | All 16,009 shown payments and their cursor stayed valid. |

**Check 1c failed.** It reads the whole feed again after the load, and had 29,000 of the 32,016 records when its 60 s ended. All 290 pages were full and correct.
With 15 epochs in each certificate, a gateway cuts a page to 100 records, and this reader got 480 records a second on the shared cores. With 10 epochs and the earlier, uncapped pages, seed 2 read 32,546 records in time.
The first feed had delivered all records, the bucket held each of them, and `quorate archive verify` passed. The nodes' copies of the last 3,016 records were not read again. The timeout was not changed, and the run was not repeated.
A page that holds its chain of epochs once would remove the cause.

The planted test alters this recording in 24 ways, one at a time, and the checker reported a new violation of the expected promise for each.
Among them are a payment that is a cent too high, a skipped one, a repeated transfer, a payment during an archive outage, a finalization against late dissent, and a removed replica as a supporter.

## Rules version 6

Both runs had 30 minutes of load and the fresh seed 30607707, on six cores that were about 95% busy, because other work filled the machine. Neither found a wrong answer or a loss, and **neither passed**.

| Build | Checks | The driver's waits | Requests | Records | Epochs | Attempts within 30 s; p99 | Final read of the feed |
|---|---|---|---|---|---|---|---|
| aa35ed44 | **5e, 7c and 10a failed**; 36 passed | **A wiped node exceeded its 3 minutes** | 145,915 | 32,809 | 10 | all 23,214; 15.4 s | 55.7 s of 60 |
| With the fixes 1 to 3 | All 39 passed | **The same** | 146,715 | 32,350 | 15 | all 23,301; 16.5 s | 33.9 s |

In both, all shown payments survived the loss of all disks. The checker detected all 27 violations that were planted in the second recording.

1. **7c:** [a paused node downloaded no rationale](bugs/pause-blocks-rationale-downloads.md) for three times its pause.
2. **5e and 10a were the driver's error.** To degrade two providers it restarts them, and each refused connections for seconds while it generated its text. That was an undeclared outage of seven replicas, which the gateways rightly reported.
   A provider now listens first. The restart still cuts its calls, and no outage is declared.
3. **1c mostly measured the recorder,** which parsed every copy of the epochs twice: 81 ms for a page that the gateway encodes in 19 ms. It now parses each distinct chain of a response once. Its requests, the recording and the 60 s are unchanged.
4. **The wait:** [evicted segments delayed the verified redundancy](bugs/evicted-segments-delay-verification.md). It was fixed after the second run.

**A third run, on `208032bb` with the same seed and eight cores of its own, passed all 39 checks and every wait.** All 23,323 attempts were decided within 17.0 s, with a p99 of 12.8 s. The checker detected all 27 planted violations.

One node of the second run evicted nothing for at least 9 minutes, through three restarts and several faults of the bucket, while the others did. That was not traced.

### Power losses

An independent tester's recorder, which is not in the repository, ran twice for 300 s on the build with all four fixes, each time with six power losses on ext4 volumes and other faults of disks, models and buckets.
Its checker had rejected `sample_lost`. It now requires a cause for each abstention in the mock's log of calls, the exits and the faults. Neither run found a wrong payment or a loss.

| Run | Calls | Decisions | Failed checks | Planted violations detected |
|---|---|---|---|---|
| 1 | 21,534 | 4,379 | **Three.** 2,236 of 3,062 audited abstentions had no recorded cause. One `503` took 11.8 s, of 11.5 allowed. The idle nodes evicted their last claims after about 180 s, of 150 allowed. | 37 of 38 |
| 2 | 24,649 | 6,623 | **One:** 49 of 928 abstentions had no recorded cause. With one more cause in the checker, the same recording passes all 70. | 38 of 38 |

- In the first run the mock model, on cores that other tests shared, read requests about 25 s late, so its log could not show what the nodes had sent. It then got a higher priority.
- Eviction never passes the last snapshot, and an idle committee takes minutes for the 600 commits to the next. That is unchanged since `61b2c117`, and so is the limit, so this check can fail again.
- The 49 followed answers that a full disk could not save before the node was killed. The first answer was lost, so the abstention is right.
- The missed violation was probably none: it marked a finalization as timed out without regard to its age. It now picks one that is younger than every timeout.

A third run, on `1bbb1044` with eight power losses and 24,054 calls, **failed the same check** for 33 of 1,220 abstentions, and passed the others. It detected all 38 planted violations.
The three that the checker prints are from a node that was killed four times in 30 s, each after an earlier answer for that claim that never became a vote. So those samples were lost. The other 30 were not traced, and the checker was not changed.
A second reader found its causes for a full disk and for `SIGTERM` wider than needed.

## Not covered

- Partitions, slow links, power losses and real disks, which the fourth check covered for rules version 4.
- A second bucket, lost objects, retention, `quorate retry`, bulk claims, leases, policy changes, the release timeout, reports and sign-in.
- Erased text on the nodes' disks and in earlier versions of the bucket's objects.
- Crashes of honest nodes while the four liars are voters, and any rate above 15 a second.
