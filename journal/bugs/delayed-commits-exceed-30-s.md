# A burst beside lagging withholders took over 30 s

**Found by** an independent model tester of [throttled rounds](distant-replicas-lose-votes.md), which caused it.

**Symptom.** A burst of 2,000 arrived beside four replicas that withheld their votes and had 3.8 s of one-way delay. On 13 real nodes the p99 was 29.9 s, and 30.7 s on saturated processors.
In the simulation, Byzantine leaders that also split their slots raised the longest wait to 31.9 s.

**Cause.** The timers bounded the waiting line and the expiry together to 25 s, and assumed fast commits for everything else. A throttled commit takes 0.7 s, and a claim of a burst waits for five.
A traced build showed these terms, whose maxima add up to 29.4 s before the certificate and the response.

| Term | Seconds |
|---|---|
| The gateway's send window, which grows only with each commit | up to 2, its timeout |
| The commit of the submission | 0.7 to 0.9 |
| The line and the expiry | 25 |
| The commit of a report of room from just before the line's timeout, which the expiry did not deduct | 0.7 |
| The commit of the reports of the expiry | 0.1, or up to 0.8 if the rounds are still throttled |

On saturated processors, the timers also stopped for 0.6 to 0.7 s.

**Fix.** Consensus measures what throttling and undecided slots have recently added to a commit. Five times that, less 1 s, [counts as time in the line](../../docs/internals/voting.md).
An attack that began just at the line's timeout still gave 29.2 s, so time beyond that timeout now shortens the expiry too, as far as the measured delay explains it.
Only the timers behind a node's reports change, so there is no new rules version.

| Simulated attack beside four withholders | Longest wait within a site, before and after (s) | Across sites |
|---|---|---|
| None | 25.5, 25.5 | 26.5, 26.5 |
| Lag | 28.7, 25.4 | 28.9, 26.4 |
| Split slots | 26.0, 25.9 | 28.4, 27.7 |
| Both | 31.9, 26.2 | 31.1, 25.9 |
| Both, from the line's timeout on; worst of 10 start times | | 27.8 after |

On real processes, the tester's two settings now take at most 25.6 and 24.2 s, and every admitted claim commits.

**Cost.** While commits are delayed, the line returns a claim after 3 to 8 s instead of 8 s: after 5.5 s under throttling alone, also for an honest distant replica.
More claims of a burst therefore get `429`. With `max_concurrency` 300 that was 565 of 2,000, against 241 and 293 before, and 491 in the tester's run without throttling.
On saturated processors it was 1,689 and 1,794, against 875 and 1,574.
An independent model tester sent a burst to idle models of 6 to 7 s beside one distant replica. In one run each, 609 of 712 claims were refused, against 186 before.

**Rejected.** Deducting all time in the line, and keeping its timeout, would leave an expiry of 12 s. A dissenter with 1.6 s of delay and a model latency of 8 s needs at least 14.4 s,
and small endpoints [lose ballots at 16 s](claim-paid-before-dissent.md). After a sudden attack they can now do so, for the claims that stayed in the line beyond 8 s.

**Tests.** `TestBurstBesideWithholdersKeepsTheWaitBounded` and `TestBurstBesideASuddenAttackKeepsTheWaitBounded` require 28 s, and a ballot after 8 s in every commit.
`TestBurstBesideSearchedPlansKeepsTheWaitBounded` does so for the stored plans of the search. `TestLongWaitInTheLineShortensTheExpiry` covers the formula.

**Rules version 5** decides at the answer window, so a withheld ballot no longer makes a commit wait for the expiry. The measured commit delay, the shortened expiry and their test were
[replaced by a fixed wait](../bulk-admission.md).

That wait later returned to 8 s, which with the expiry and the client's 2 s left nothing for ordering. A wait above 5 s therefore shortens the expiry again, to at least 17 s: `TestLongWaitInTheAdmissionQueueShortensTheExpiry`.
