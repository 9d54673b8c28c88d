# Paying on a conclusive tally

## The problem

Under rules version 4, one deadline ended both the decision and the wait for dissent. Faults that silenced the dissenters for 45 s paid 387 of 387 disputed
claims, and one dead node raised the p99 from 8.3 to 20 s. [Limits without a fix](limits-without-a-fix.md) shows that no rule avoids this while the two share a deadline.
Some thirty entries here each made one more cause of delay less likely. Version 5 lets the payment wait instead.

## Choices

**What is conclusive.** Version 4 tested contests against a window of amounts, in two passes, so a late ballot could move the window and with it the set of rivals.
A contest is now defined against the committed form alone. A missing replica can copy any rival, and two can give the other verdict, so the test is one
line: the missing and the rival replicas are of one family. A test compares that with all values of the missing ballots on 20,000 random tallies.

**Confirm, and do not decide again.** Running the rule on the full tally was the first idea. One late liar could then move the median across a tier or a cent,
and send any claim to a person, which no timely liar can. For the same reason a denial is judged by its verdict: timely rivals of its reasons only make it a verdict commit, which is final.

**Checking a late vote.** The checker needs the declared facts. They are personal data that retention erases, so no record may hold them, and a node that joined from a snapshot may lack the archive.

| Option | Why not |
|---|---|
| Keep waiting tallies in the snapshot | It grows with the outage. |
| Do not check late votes | Where the policy allows only one answer, two late liars could contest it and two timely ones could not. A completed verdict commit could also get an unchecked amount. |
| An item that reloads a tally before its vote | The two can fall into different blocks. |
| Chosen: the vote carries the facts, which its subject proves | |

A vote that was queued just before its tally left memory must be sent again with the facts. Two different votes of one ordinal are evidence, so the late one has its own ordinal.
It reuses the bytes field of second ballots, because a new field would make the old and the new decoder disagree on a liar's vote during an upgrade.

**A disputed commit stays open.** In the first sketch a finalization was always the last word. Two liars who vote after the expiry would then have put every claim in the queue for good,
while timely ones are undone by one waiver. Calibration would not have seen them either. A queued commit therefore keeps its row until a person resolves it, and late answers reach
the detector of divergence on most claims. They reach no other detector: beside one dead node only claims that already have a dissenter wait, and that sample would mark the honest node on its return.

**Scoring at the finalization** was rejected for a similar bias. Beside two dead nodes only aborts would be scored for hours.

**Who is behind.** Version 4 derived slowness from missed windows, in 118 lines. With a short window that would feed itself: a replica misses one window, decisions stop waiting
for it, and aborts lose its dissent. A replica is now behind only by its own report. Liars gain nothing by denying it, because the window bounds the wait.

**Models that are slower than the window.** Deciding at the ninth ballot would abort every claim with one early dissenter. Lengthening the window from each node's own latencies, as before, would
defeat a window that is short on purpose. A tally that has under nine ballots at the window now commits as soon as it can, and aborts only when the expected replicas have voted.

**The window's margin** of 810 ms, its four phases and its proof are gone. A ballot that misses the window costs a moment of waiting, or a retry.

**The queue.** Its rows, its agreement among nodes and its clients all rest on the newest record describing the item. A finalization and a waiting commit therefore state the
cause of their history, and the list of waiting commits is one more cause in the same rows.

**Bounded work.** Late ballots pay for their own reviews through the block budget. Waivers, timeouts and chains of amendments each get 128 reviews a commit, behind two cursors in the replicated state.
A list of pending reviews was rejected because it grows with the number of histories.

**Marks.** A mark no longer decides whether money moves, so the detectors of version 4 stay, with a tolerated run of 80 claims instead of 10,000. Attempts of version 4 that are
pending at the activation ignore all marks, because that version would pay over them.

## What an independent reading found

- An adjuster who kept the total on an aborted supplement ended the wait of its undisputed original, which was then never paid and in no queue. A waiting payout is now guarded like a total.
- An amendment behind a waiting commit saw a total of 0, so an outage changed its prompt and its rules. It now sees the waiting payout.
- A late contest of a commit that was already in the queue left no record in its history. It now gets a finalization, which also makes a stale resolution fail.
- Beside two liars, honest replicas became their partners within 450 claims, and the status suggested waiving them too. It now names only the replicas that block often themselves.
- A queued amendment was not reviewed after the second finalization of its original, and two rare late votes made an audit bundle fail.

## Measurements

`BenchmarkWaitingCommits`, one run on Pebble in a tmpfs, on a busy machine. The heap includes the store's cache.

| A million claims | Heap | Snapshot | Reopening the ledger | State transfer | Finalizing after a waiver |
|---|---|---|---|---|---|
| None waits | 86 MiB | 4,249 B | 2.5 ms | 11 s | |
| All wait | 95 MiB | 4,265 B | 2.2 ms | 28 s | 65 s, with the same log on both copies |

On real processes (`scenarios/scale/million-waiting.yaml`, one run on a busy machine), two dead nodes left about 985,000 claims waiting. A node's resident memory
stayed between 1.4 and 1.7 GB from 560,000 claims on; there was no control run without waiting claims. A killed node was ready 0.9 s after its start, and a wiped one after 89 s.
The waiver finalized all claims within 36 s, and the wiped node reached the same certified log size. The run's report was lost: it searched all decisions for each finalization, which it no longer does.

The seeded property of the promise passed 1,500 seeds.

The p99 of the wait in seconds, in three alternating runs of each build, with 13 nodes on four vCPUs and a gateway:

| Scenario | Rules version 4 | Rules version 5 |
|---|---|---|
| Healthy | 8.21, 8.20, 8.21 | 8.19, 8.19, 8.19 |
| A window of 6 s | | 6.26, 6.20, 6.19 |
| One killed | 20.20, 20.16, 20.17 | 8.20, 8.19, 8.19 |
| Four killed | 20.21, 20.19, 20.18 | 8.18, 8.18, 8.18 |
| One paused | 20.18, 20.14, 20.19 | 8.65, 8.30, 8.20 |
| A family's outage | 19.53, 19.27, 19.23 | 8.21, 8.20, 8.22 |
| Rolling restart | 14.45, 13.29, 13.75 | 8.68, 8.67, 8.66 |
| A burst, and one killed | 22.64, 22.08, 21.72 | 10.25, 9.65, 11.43 |

The healthy median fell from 4.65 to 3.93 s, because a commit no longer waits to refine its payout. One burst missed the goal of 11 s. Its 2,000 claims need about 22 s of processor time
from four vCPUs, which is the likely cause.

**A wrong guess.** Aborting once the replicas that are not behind have voted seemed harmless. But a file on saturated processors leaves four replicas behind, and beside one replica that always denied,
2,132 of 5,000 claims aborted on eight approvals. Bulk claims now abort only once every reachable replica has voted, and the same run aborted none.

**Liars.** Beside two liars, 108 of 1,500 claims aborted and the rest were held. All were paid after the waiver and one retry.
In single runs on a busy machine, the p99 was 10.0 s beside four `exhaust` adversaries, and 9.1 s in `false-recovery-data.yaml`, without a violation.

**Capacity.** Offered 2,500 claims a second on 32 vCPUs, version 4 decided 2,246, 2,336 and 2,310, at 13.2, 10.8 and 11.1 ms of processor time each. Version 5 decided 2,400, 2,404 and 2,390,
at 10.4, 10.3 and 10.2 ms. Aborts rose from 0.12% to 0.22% of the claims, because every contest counts.
