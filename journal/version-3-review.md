# Hostile reading of version 3

A reader who wrote none of the code examined the changes from 4aa2214 to a4e6de7: who can change what is owed, what four
Byzantine replicas or one client key can do, whether rules version 2 is unchanged, and whether the fault tests are as strict.
The model adapter, the rationale store, the archive's scrub and erasure, and the console were not read.

## Faults

| Fault | Fix | Test |
|---|---|---|
| One replica could fork a committee of both releases. The old decoder skips a report's fields 20 and 21; the new one refused the report if they had another wire type. | Rules version 2 removes them before decoding. Every new field of an ordered message has this hazard. | `TestRulesVersion2SkipsTheReportFieldsOfVersion3` |
| An abort for lack of votes opened no dissent. After four denials and four approvals, a retry paid $4,000. | Every abort with two answers opens dissent. | `TestHoldsOfAHistory` |
| A gateway of the old release took a token with a payout limit or an expiry for an unrestricted one. | Its file has no scope that the old release reads. | `TestRestrictedTokenHasNoScopeForAnEarlierRelease` |
| A request could be opened before a revocation or an expiry and send its body 30 s later. | The token is checked again after the upload. | `TestRevocationAppliesToARequestWhoseBodyIsLate` |
| `superseded_by` named held commits, so the decision that was still owed looked void. | It skips them. | `TestReadsFollowTheHistory` |
| A repeated submission showed a resolution, and an amendment's terms, to a token without `read`. | Both are removed. | `TestHeldCommitSupersedesNothingAndItsResolutionNeedsTheReadScope`, for the resolution |
| A replica that survived an accepted loss kept its watermarks, and so reported the windows of new claims as ended at once. | Installing a snapshot discards the timers. | `TestTimersOfVoidAdmissionsDoNotEndLaterWindows` |

Opening dissent only for conflicting answers was rejected, because a retry would still erase eight unanimous denials. The chosen
rule alone would make lasting work of an outage that spans two attempts, so a commit now closes the dissent of any run of its ID's aborts
if it confirms each. The price is that an amendment after such an abort is held, like a retry with other content or another policy.

`/latest` still returns a held commit, because promise 3 asks for the latest committed decision. It has `hold` and `owed_cents`.

## Tokens on a running cluster

Four nodes with scripted endpoints started as two of each release, behind one gateway of each. They were upgraded, and rules version 3
was activated. The same requests ran in the mixed committee and after the activation, by HTTP and one by the CLI, on a history that owed $4,000.

| Token and request | Mixed, rules 2 | Rules 3 |
|---|---|---|
| `read` or `resolve` submits; `submit` overturns | 403 | 403 |
| `resolve` overturns to $9,000,000 with own terms; with the claim's | 409; 409 | 403; 422 |
| A limit of $5,000 overturns, accepts or answers above it | 409 | 403 |
| That limit submits a claim that commits at $9,000 | 409, and 403 on the old gateway | held |
| `submit` sends a copy, a higher amendment, a denial | applied, as released | all held |
| Expired | 401, and 403 on the old gateway | 401 |
| Revoked, on the other gateway | accepted, as the changelog says | 401 |

Both gateways read from the mixed committee, and each had a burst of 150 claims decided by upgraded nodes without a refusal.

## Examined without a finding

- The window's proof. A reporter's round reaches its executor before the block leaves, so the three rounds never start from a stale one.
- Slow replicas. A timely vote is recorded before the watermarks of its commit, and absence needs five honest reports.
- The waiting line. A return voids every earlier signing in the session, and the loop over client keys ends.
- Early decisions, and retained hedges: one call cannot supply both ballots.
- Revocation reads, clock steps, the order of fsyncs, views, the end of an epoch, and the block log's recovery.

## Left as it is

These follow from the code, and were not run.

- A token that may submit can send one claim under many original IDs until it commits. The copies also count toward correlated pairs. Only the submitting system knows that they are one claim.
- A node whose endpoint is scarce ends its calls at the decision, and so gives no late dissent. With `stop_at_decision`, neither does its first late call.
- A payout limit does not keep a token from lowering a larger total with `allow_decrease`.
- The ceiling on an author's budget also applies under rules version 2. It changes no log, but can delay the blocks of an old node that orders more than 4 MiB a second.

## Seed 805521

The replacement (f429dbf, 4bf0f28) is as strict as a correct check can be. A signature that was seen only in a certificate never makes
its machine a holder, so that machine's own acknowledgement is still checked. It excuses only other replicas, only if the certificate
has a quorum, and the check for two certifiable blocks is unchanged.

## Changed and deleted tests

| Test | Verdict |
|---|---|
| A congested cluster | Restored: none of a burst of 2,000 may be refused. Refusals are now tested in the client's simulation. |
| A burst on a slow machine | Restored: 100 votes a second, and no refusal. |
| Brief pauses of leaders | The old test was wrong. On 4aa2214 it fails for 9 of the 12 choices of the first paused replica in one run, and on version 3 for 5. The replacement bounds each round and tries three. |
| Queuing endpoints | Lost: nothing tested any more that a queue is detected, which holds the windows. `TestOnlyAnEndpointWithAQueueIsReportedAsQueuing` restores it. |
| A burst on 64 slots | The client's simulation allows 1% of weak outcomes. `TestBurstOnAQueuingEndpointIsAnswered` keeps the 0.5% of the deleted test. |
| The simulation's limit on a wait | Weaker by design: 11 s for 10 s, and 13 s for 11.5 s across sites, because the margin is now proved. |
| The durability check | It counts only the block log, which holds all that is signed. `TestStoreIsNeverDurableAheadOfItsLog` covers the store. |
| The golden replay | As strict for rules version 2. It skipped version 3 while that was changing, and must include it. |
| Held claims, announcements, shares, prefetches, the row cache, shared blocks, the window's allowances | Deleted with their mechanisms. |
| Payer, random histories, conformance | As strict, with holds added. |

This review changed `TestReadDoesNotCombineTwoMoments` and `TestReadsFollowTheHistory` to aborts without answers, so that their commits
still supersede. It changed the three checkers of holds and the two of reads to the rules above.

## Second reading

Another reader, who wrote none of the code either, read the rationale store and its survey, the archive's scrub, erasure and quarantine,
the truncation check, the console's DOM construction and forms, and the product changes from a4e6de7 to 4170cc0, except for renames.
None showed lost data, a leak or a wrong answer. One fault cost time: [an overloaded minority](overloaded-minority.md) was awaited on most claims.

Two releases word a rule's runtime error differently. That cannot fork a log, because the ledger uses only whether a check fails, and
the text in a record comes from an ordered vote. It cannot hang a resolution, because f+1 of 2f+1 honest nodes run one release
(`TestRefusalIsProvenAtEveryStepOfARollingUpgrade`).

| Test | Verdict |
|---|---|
| `TestReadDoesNotCombineTwoMoments`, `TestReadsFollowTheHistory`, `TestHistoryIsDecidedInAdmissionOrder` | As strict. The forged reports and expected sequences are unchanged, and held commits are added. |
| The two checkers of reads | As strict, and they now reject a held successor. |
| The three checkers of holds | They follow the new rule. They accept either result if a commit may close the dissent, which now includes runs of aborts. `TestHoldsOfAHistory` checks those cases exactly. |
| Slow models with a long tail | Lost: the row was deleted without a reason. It passed 12 of 12 runs, and is restored. |
| Each margin against the proof | Was weaker for runs with a delayed message. Every scripted run passes the earlier check, which is restored. Only the search keeps the exemption. |
| A burst on a small endpoint | Stricter: 0.5% of weak outcomes, and still 1% with f replicas dead. |
| `TestInterruptionStopsTheTimersAndRestartsTheWindow` | As strict for the window. For silences it follows a changed rule: they now count while a quorum is heard. |
| The budget of wasted documents | It counts decoded bytes instead of charged time. The bound is the same. |
| Conformance: 503 for an invalid request | As the API documents, and only around a declared outage. |
| Conformance: an overload restarts the 30 s | Weaker only for the time in which a claim is refused with 429. The 30 s from its accepted submission are now asserted. |
| Conformance: `invalid_cursor` after a loss | As strict: it is allowed at any time, but only for the cursor of a void page. |

`TestFastHedgingStopsWhenLatencyRepeats` failed in a tenth of its runs, because the scheduler decided which of two equal calls won, and only one
result counted as a lost race. Immediate hedges now start just after the first call.
`TestConsoleInBrowser` expected all ballots in an abort that can be decided early. It now compares the page with the certified counts.

`TestHistoryReportsDoNotStallOrdering` limits a wait on the wall clock to 5 s. It took 3.7 s on one processor, and 6.5 s on two that other
tests shared. It now runs alone in `.ci/run`, with the same limit and load. So do the searched plans and the two controls with small messages.

`TestOverloadByABurstDisplacesOnlyLaterClaimsOnASlowMachine` still fails about once in a hundred runs, with up to 11 of 2,380 claims refused.
The end of its burst leaves the line within a round of being returned. A window of votes that was 8% larger still failed once, and was not kept.

## Later changes to fault tests

A reader who made none of these changes compared them with the earlier tests.

| Test | Verdict |
|---|---|
| The attack tests that run only when selected | As strict in `.ci/run`, which selects them all. A plain `go test` no longer covers them. |
| The `late` adversary | It is on time on one claim in 16. Otherwise it would become slow, and delay nothing. |
| The two budget tests | As strict. They assert the new ceiling from both sides, and the same time within 10 ms. |
| `TestDistantReplicasStillCount` | The same plan and outcome. The measured term is now the propagation. |
| `TestQueueAtTheModelDefersTheWindowButNotTheExpiry` | It follows a changed rule: a queue no longer defers the window of a claim that preceded it. |
| `TestBurstIsSpreadEvenlyOverAQuorumOfEntryNodes` | The same assertions, after it opens the send window. |

`TestOverloadByOneKeyKeepsTheGoodputAndSparesAnotherKey` failed once under the race detector, with 1,526 decisions where it needs more than 1,526.4, and
passed 188 repeats. Its interval includes the 2 s before the first claim, so its limit is within 2% of the best result seen. It was left unchanged.

40,000 simulation seeds from 9300000 passed after the [fix of the recovery](stages.md) that one of them had found.

## Every changed test, read again

The readings above each covered a part. A further reader, who wrote no product code, read every hunk between 4aa2214 and 1438ca1 that removes
or replaces a line of a test. 108 test files were changed or deleted, and 43 test functions no longer exist under their names. The verdicts above stand, with these additions.

| Test | Verdict |
|---|---|
| Seed 805521's replacement | As strict. A signature counts only if its own signer sent it, inside a certificate that has a quorum. |
| The two admission tests | Restored. Neither allows a refusal in a burst of 2,000, where the released ones allowed any but the first, and 60 to 100 later claims. |
| `TestContestedFormGetsARevoteOnlyIfItLacksOneSupporter` | Lost, although rules version 2 still has that rule. It is restored, and now covers both versions. |
| The golden replay's constants | Weaker: it looked for each name and value anywhere, and several detectors share both. It now requires their order too. |
| `TestWindowFollowsAChangeOfCapacity` | Weaker: it measured 110 s after the change, where its predecessor measured after 30 s. Restored in ddf5e21. |
| A refused claim on real nodes | Weaker: only the client's simulation still checked that the ledger never admits it. |
| The client's simulation | Its replicas always believed that no quorum had a model, so a node with a failed endpoint held its ballots instead of abstaining. That hid the first fault below. |
| Smaller padding, audit responses and accusations in the tests of `replica` and `transport` | As strict. The schema's bounds now refuse the earlier sizes, and the new ones still exceed the limit under test. |
| The inbound budget, and a progress of NaN | As strict. Both moved to the decoder's tests. |
| A replica whose execution lags; automatic activation; crashes with shared blocks | The first became `TestOrdererSignsWhileTheExecutorIsStalledAndItsQueueIsBounded`. The others went with their mechanisms, and reading shared blocks is still tested. |
| `TestRevoteNeverErasesDissent`, `TestChangeOfReplicaStatusEndsTheWaitForAContest` | As strict. Their ballots are arranged so that an early decision does not precede the case under test. |

The same reader read these later changes.

| Change | Verdict |
|---|---|
| e652d8a, the search for erased narratives | Stricter. It finds any part of a narrative, and first shows that it can find each one. |
| 2d70b38, nested accusations | As strict for the fault that it guards. It counts allocations instead of time. |
| cfd1147, the restore tests | The backup now always holds what the tests assumed. Polling for `conflict.json` was weaker, and e4eb7ac undid it. |
| e4eb7ac, the corrupt row; b78bfef, hash signatures and two attacks that run only when selected | As strict in `.ci/run`. |
| ddf5e21, the goodput beside a flood | About 4% fewer claims suffice. The earlier limit counted idle time, and so was within 1% of what the simulated nodes can do. |
| e9ffa87, the congested cluster | As strict for the nodes, which must admit 2,250 claims without a vote. Weaker for the client, which now gets them in parts of 250: on a starved machine its send queue does refuse part of a burst. Only the simulation still sends 2,000 at once. |
| bb4c631, the browser test and the capped replicas run only when selected | As strict in `.ci/run`, which selects both. |
| 207da23, the calls that a dissenter retains | The changed count follows the new rule. |

## Third hostile reading

That reader then examined the window, slow replicas, the waiting line, holds, the stages and the gateway, and the later changes to them.

| Fault | Fix | Test |
|---|---|---|
| A node whose provider was down abstained at once, and so reported room. With another provider limited to 4 calls a second, 356 of 454 claims at peak load lost their semantic commit, and none got `429`. | ddf5e21 | `TestCapacityOfAReplicaWithoutAnswersAdmitsNoClaim` |
| The last report of an excluded replica counted toward a quorum with room for ever. | ddf5e21 | `TestCapacityOfAnExcludedReplicaDoesNotCount` |
| A `submit` token with 400 incomplete uploads took a gateway from 54 to 2,271 MiB. | c713737 | `TestConcurrentUploadsOfOneTokenAreBounded` |
| A deferred answer of a hedge had no timer once the checks for hedges had ended, so it could miss its window. | 8edd32b | `TestDeferralEndsAlthoughTheMedianLatencyRises` |
| A partly slow replica that had recovered was not awaited for the next 16 claims, however much later they came. | 15f619c | `TestIdleCommitteeAwaitsOnlyTheSlowReplicasThatHadATimelyBallot` |

The reading missed the race between audits and the shared archive batch, which 3b27bf2 fixed. These attempts found nothing:

- **Tokens.** Six tokens with one scope each, two of them with a payout limit, sent 10,400 random claims, amendments and resolutions to four nodes, a quarter of them
  with mutated bytes. No request exceeded its scope, limit or terms, passed a hold, took effect after a refusal, or got a 5xx.
- **Mixed committees.** The golden input of rules version 2 was replayed with mutated items and with mutated, newly signed submissions. In 120 replays of 318 commits, 4aa2214 and this version
  had the same roots, snapshots and receipt statuses. Under rules version 3, restarts changed none of them.
- **The shorter proof** of the margin was derived again, including the leader wait, the grace period and pacing.

These remain, and follow from the code without a run.

- A Byzantine replica can report unlimited room and not vote. That has the effect of the first fault if an honest endpoint is too small for the load.
- One Byzantine peer can start a state transfer on a replica that has completed no round for 2 s. To interrupt its voting, that stall must end at a snapshot,
  and the snapshot's certification and transfer must fit into one propagation. The proof does not exclude that.
- Sending one loss under new original IDs violates no rule, because holds and payout limits apply to one history. A digest of the content would not help, since
  one changed byte defeats it. The docs claimed more, and now state the limit.

A second reader found both restorations stricter than what they replace. 20,000 simulation seeds from 9600000 passed on 6c3029e, and 20,000 from 9700000 on 6764cb3, the last change of the product.
