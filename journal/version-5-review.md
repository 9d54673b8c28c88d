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

## Open

- Each certificate repeats all epoch certificates. The conformance run measured about 4 KB for each membership epoch, and so about 45 MB for a page of 2,000 payments after five.
  A gateway [bounds its pages and buffers](bugs/epochs-exceed-the-read-reservation.md). Sending the epochs once for each page needs another format.
- After a restore, no replica has the claim of a waiting commit. The release timeout then pays its unanimous answers without the missing ballots, as the docs say.
