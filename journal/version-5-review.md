# A review of finalization, membership and sign-in

A model that had not written this code read it, and looked for inputs and orders of events that pay wrongly, lose data or admit the wrong caller.
Each finding has a test that failed before its fix, unless its row says otherwise.

## What was read

- `internal/protocol/decision`, and the ledger's finalization, waivers, late votes, resolutions, membership, kept records, generations and claim index.
- The late ballots of `internal/core/voting`, the verifier's certificates, audits and finalizations, and `epochchain`.
- The gateway's authentication, scopes, sign-in and reviews, the sign-in of the console and of the command line, the report index, leases and `quorate retry`.
- The admin's membership checks, and how a node ends the links of a removed replica.

Consensus, the archive, shards and the legacy rules were not read.

## Findings, worst first

| Finding | Cause and fix | Test |
|---|---|---|
| An accepted loss revived a waiver whose removal was lost. Disputed claims were then paid before the admin could repeat the command. | The state came from the kept log. A new generation now ends every waiver, which costs only time. Keeping the waivers of a restore was rejected, because the archive can lack the removal too. | `TestAcceptedLossEndsEveryWaiver` |
| An adjuster who kept the total on a supplement ended the wait of an original with a verdict commit. Late ballots would have completed it, and it was neither paid nor queued. | The guard of a waiting payout read only `payout_cents`. It now takes `suggested_cents` otherwise, and so does the context of an amendment. | `TestRefusingASupplementDoesNotCancelAWaitingVerdictCommit` |
| A token that the provider had issued to another client was accepted if its audience included the gateway's `client_id`. | A token now needs one of `audiences`, or must be issued to `client_id`, by `azp`, by the claim `client_id` or by its single audience. A sign-in accepts only the latter. | `TestProviderTokensAreVerifiedAndLimited`, `TestCodeIsBoundToItsVerifierOnAnyGateway` |
| After an activation, late dissent of rules version 3 on an older commit held no waiting amendment. Its finalization paid, and took the history out of the queue. | The search for dissent stopped at the previous commit. It now asks whether the history has late dissent after its last resolution. | `TestLateDissentOfRulesVersion3HoldsEveryLaterCommit` |
| A liar that got itself excluded in the commit of its replacement passed the exclusion to its successor at a restore, whose ballots were then waived. | The execution starts an epoch at the end of its commit, and a restore at its record. A kept exclusion now ends with a key that its commit has retired. | `TestKeptExclusionEndsWithTheKeyThatItsCommitHasRetired` |
| After an accepted loss that repeats a replacement, a node that opened the new snapshot had other conditions and watermarks than one that had written it. | Both now derive them. The test shows the different inputs; no differing record was produced from them. | `TestSnapshotOfAnAcceptedLossYieldsTheSameConditions` |
| The blind claim of an amendment held the payout of its original, and the response to a review said whether it agreed. | The blind claim has only the earlier terms. A resolution is omitted too, because `accept` and `keep` repeat a model's amount. A token without `read` gets a receipt. Demanding a review of the original first was rejected, because that review would be outside the sample. | `TestReportsReviewsAndTimelines`; only the second leak was seen to fail |
| `model eval --reviews-only` counted reviews of commits that a person had chosen. | It shares the prefix rule of `report errors`. Its export also holds the commits up to the reviews, so it takes the sample's period. | `TestOnlyTheReviewsOfTheRandomSampleCount`, written with the fix |
| A family's error rate differed between gateways after an erasure, and also after a retention horizon. | A gateway kept the answers that it had read in time. The log now determines which commits are omitted. | `TestFamilyEstimatesDoNotDependOnWhenTheVotesWereRead` |

## Suspicions that were no bugs

**f waivers and a removal.** With 12 or 15 voters, a commit can lack f+1 ballots, and all of them can be waived. That pays nothing more. The threshold leaves at most f+1 replicas
that are no supporters, for every size from 4 to 64, and one replica contests nothing. f waivers alone thus release the same commits. A cap would only have kept
commits waiting for removed replicas. `TestCommitLacksAtMostOneSupporterMoreThanTheFaultLimit` and `TestRemovalReleasesNothingThatFaultLimitWaiversWouldHold` show both steps.

**The weakened lease test.** The argument in [the leases' entry](queue-leases.md#an-undecided-lease) is right: beside four silent nodes and four that refuse, five grants remain, and two callers can each have five.
The product is not at fault. But the test had been relaxed for every kind of liar. Those that only list an item as leased or as pending are again tested beside four silent nodes.
Two adjusters can still get one item if a node lies or restarts, and `expected_sequence` then refuses the second resolution.

**The peer table.** It was right, and only lacked a test. `TestLearnersCountInNoThresholdOfPeers` catches the mutant that takes learners for voters.

## What held

- No order of finalizations, aborts, retries and resolutions under version 5 was found that loses dissent or lets a commit pass an earlier one.
- The subject binds every input of a late vote's check. No path makes an honest replica sign two late votes that count as evidence.
- Erasure, retention and eviction keep the claims of waiting commits.
- A decision keeps its voters and families through any change, and so does the answer of an abort.
- The state and the nonce bind a sign-in to its tab or command. No combination of groups lifts a payout limit, and no user can take the name of a static token.

The simulation combines membership changes with neither an activation nor a restore. `TestHistoriesStayConsistentAcrossActivationsMembershipsAndRestores` does, on the ledger alone,
with state transfers and an audit of every decision. It passed 150 seeds, and its draft 450. Without the fix of the kept exclusion, 2 of 60 seeds fail.

## A second reading of the last changes

Another model read the changes after `1897ed28` to the voter, the decoder of replies, the gateway's reads and connections, the range reads, and the reads of evicted claims. It ran no cluster.

| Finding | Result |
|---|---|
| The console links to the next page of the queue and the waiting list only after a full page of 50. The cap on epochs would shorten that page from about 21 epochs on, and hide all later items. | The cap no longer goes below 100. A page can then exceed 4 MiB, and is streamed. Linking after every page was rejected, because the last one would lead to an empty page. `TestEpochsDoNotShortenAPageOfTheDefaultLimit` checks the cap, and not the browser. |
| The replacements of `TestHoldersHaveTimeToConfirmAStalledLog` covered only a starting replica, and the old test a running one. | The code was right. Only the new `TestRunningReplicaReportsAForkOnlyOnceItsStartingHoldersRefuteItsLog` in that package catches a mutant that reports no fork after the cold start. |
| The 30 s in which an idle node notices an outage hold only for an endpoint that returns errors. | One that hangs took up to 51 s on the virtual clock with replies of 2 s, and 7 minutes with replies of 60 s. A brief call also accepts a `200` without text. Neither yields a ballot, so both remain. |

No path was found on which a fault of the endpoint or a truncated prompt becomes a ballot, or a late ballot starves. A streamed response has a `Content-Length`, and follows the access log and the check of the token.
The command line, the report index and the reference payer do not take a short page for the end. A range read returns only text with the digest of its vote, and both node and client verify a batch, whose records are first checked for erasure.

`TestSkippedPagesShareTheReadTimeout` is as strict as before. The test of kept records compares the waivers before the new generation, which now ends them. The tests of idle checks are stricter
on detection and on whole claims, and deliberately allow 145 calls an hour instead of 14.

## Open

- Each certificate repeats all epoch certificates. The conformance run measured about 4 KB for each membership epoch, and so about 45 MB for a page of 2,000 payments after five.
  A gateway [bounds its pages and buffers](bugs/epochs-exceed-the-read-reservation.md). Sending the epochs once for each page needs another format.
- After a restore, no replica has the claim of a waiting commit. The release timeout then pays its unanimous answers without the missing ballots, as the docs say.
