# A claim was paid while ballots that contested it were still accepted

**Found by** the project's own fault runs, which left it as a documented limit. Independent model testers then showed it on real processes with ordinary pauses.

**Symptom.** Nine models approved, and four denied as fraud. $4,325 stayed owed if the denials took 12 s, or if three of those nodes paused for 5 s. With
`stop_at_decision`, after a pause of 12 s, or on a retry, not even a `late_dissent` record followed.

**Cause.** The ledger had two definitions of an awaited ballot. A commit waited only for reachable replicas that were not slow, and only during the answer window. The tally
took ballots until the expiry.

**Fix** (rules version 4). There is one definition: an attempt waits for every replica that is not absent, until its expiry. Only a semantic commit that no missing ballot can prevent
is decided sooner, and a decided attempt takes no ballot for which the decision did not allow. Late dissent can no longer occur. A node now reports a peer as absent after a
whole expiry of silence and not after 10.5 s, so that a pause is tolerated for about as long as a slow model.

The 8 s of the waiting line and the 20 s of the expiry left no slack within 30 s. Line time beyond 5 s therefore counts toward the expiry.

These are two runs each of a burst of 2,000 on the virtual clock, beside four replicas that withhold all votes, with endpoints of only 64 slots.

| Line time that does not count | Longest wait | Claims without a semantic commit |
|---|---|---|
| All | 29.8 s | 3, 4 |
| 6 s | 27.8 s | 2, 6 |
| 5 s (chosen) | 26.8 s | 2, 5 |
| 4 s | 25.8 s | 62, 34 |

Keeping the whole expiry on a node whose own model is behind gave 29.0 s, and was dropped.
A second deadline that applies only once nine replicas have answered was rejected without a run. The ninth ballot would end the wait, so the order would matter again.

On 13 real nodes that shared 5 cores, four of them `mute`, a burst of 2,000 within a load of 11 claims a second waited at most 23.1 s. A load generator that keeps only 2,000
claims in flight held the later ones back for up to 20 s, so 11% took over 30 s from their arrival at the generator.

**Cost.** Beside four replicas that withhold votes, the simulated attacks wait 20.1 to 20.5 s instead of at most 11 s. After four nodes die, claims wait until 20 s after
that moment, instead of 2 s. Amendments and retries wait for every ballot.

**Tests.** `TestLastBallotsCount`, `TestRetryAwaitsTheBallotsThatKeepTheDissentOpen` and `TestAmendmentBehindAnUndecidedClaimCountsTheBallotsOfReplicasThatWereAbsent` in the ledger,
`TestDissentOfSlowModelsPreventsTheCommit` in the cluster simulation, and `TestBurstIsDecidedInTimeWhileFourReplicasWithholdTheirVotes` in the client.
