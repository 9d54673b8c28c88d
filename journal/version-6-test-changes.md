# Second reading of the tests that rules version 6 changed

A reader who wrote none of the changes compared every edit of an existing test, oracle or mutant between `61b2c117` and `1553cf72`.
No test was deleted; two were renamed. Edits that only add cases or follow a signature are not listed.

## Strictness restored

- `TestSelectStep`: three reporters instead of two **hid a defect**, [now fixed](bugs/outdated-readers-hide-archived-records.md). The original row is back.
- `TestHoldsOfAHistory`: `abstentions` is right for seven rows, but their own results (a released retry, `earlier_dissent`, `payout_decrease`) went untested under version 6. Each now also runs with late ballots, and expects its old result.
- `TestEntryWithoutAnIntactCopyBlocksNeitherRedundancyNorErasures`: without its failed read, it could pass with no repair. It now requires the damage and the repair in the file.

## Accepted: the old expectation was the bug

- `TestLateBallotsEndAWait`: four abstentions were paid. New rows keep the paid case (one family) and the incomplete verdict commit.
- `TestAbortOfRulesVersion2WithTooFewAnswersOpensDissent`: a retry replaced a lone denial. The new row that pays after 13 abstentions of version 2 is a documented limit.
- `TestTokensQueueResolveAndPayments`: a retry after abstentions was paid. Its amendment no longer aborts first, so only claim B covers `--retry-aborted`.
- `TestOnlyRationalesThatFaultyAuthorsCanWithholdMayBeAbsent`: a silent holder passed for proof. A new row keeps the accepted case.
- `TestChangeThatCouldLoseShardsIsRefused`: five holders left no spare shard. Every old refusal is still one.
- `TestNodesEvictOnlyWhatBothBucketsHoldIntact`: a removed directory passed for an empty bucket.
- `TestOpenCommitThatLacksOnlyARemovedReplicaIsEvicted`: a queued commit blocked eviction. The test no longer depends on the removal; `TestEvictionKeepsTheClaimOfAnOpenCommit` keeps the waiting case.
- `TestReplicaVotesOnEveryWaitingCommitAndHoldsABoundedNumber` (in no author's list): a full window canceled calls. The bound is still checked.
- `TestResolutionsAreTheGroundTruthOfAnEvaluation` (in no list): five calls instead of four, because an unusable reply is repeated.
- `TestCopyWithEditedAddressesReachesNoAddedNodeOfTheOriginal`: no longer an expected failure. It observes 3 s instead of 20 s, with a positive control. It covers only a marked copy; an unmarked one still dials, and has no test.

## Accepted: as strict as before

- `TestUndecidedAttempt…FollowsTheNewMembership`, `TestAbort…WaitsForPromotedReplicas…`: renamed and pinned to version 5, with the same assertions. `TestAttemptKeepsTheVotersOfItsAdmission` covers version 6.
- `TestExclusionTakesBackNoSupport`: the abstainers are waived, and the excluded replica is still the ninth supporter.
- `TestRetryWaitsForABallotThatCouldJoin…`, `TestRetryWaitsForTheReplicasThatCanClose…`, `TestRetryJudgesAnAbortByTheMembership…`, `TestRetrySelectsTheAborts…`: they cast the abort's late ballots, and expect the same.
- `TestAFailedCheckBlocksOnlyClaimsThatOtherNodesHaveNotVerified`, `TestArchivedSizeIsZeroUntil…`: the same properties on the new types, with more cases.
- `TestLearnerReplacesAVoterUnderLoad`: ordered by epoch, and each epoch must still have exactly its families.
- `TestKilledWriterLeavesNoContentAfterTheNextPut`: follows the staged files. The code also deletes an earlier release's temporary file, which this test no longer creates.
- `TestSetArchiveKeepsABucketWhoseMountPointTheArchiverHasRefilled` (new): its loop ends at the first acceptance, which still fails it.
- `TestTimeoutGrowsForAReplyThatTakesMuchLongerThanTheOthers` (in no list): control calls are bounded separately, and the count of retries is unchanged.
- `TestWithdrawnBallotIgnoresItsCall…` (in no list): ends with an answer instead of an error, which is now repeated.
- `TestContextIsMeasuredOnceForEachServer` (in no list): one padded prompt fewer, still an exact count.
- `constantModel`, the voter's fixture and the simulated model (in no list): they answer the health check, which an unusable reply now fails.
- `TestExampleComputesWhatARecordOwes`, `TestBrowserSignsInAtARealProvider…`, `TestRestoreOfOldBackupsNeedsAnAcceptedLoss`, `TestErasureDeletesTheKeysOfOneHistory`, `TestRetentionCrashAtEveryOperation`: equal or stricter.
- The oracles of `TestNothingBecomesOwed…`, `clustersim`, `conformance` and the benchmark: stricter on payments. They judge abstentions, and `clustersim`'s interim loosening is gone.
- `checkSupporters` and conformance promise 13: they accept any epoch between a claim's submission and its decision, because no record names the admission. Only the ledger's tests fix the exact one.
- Mutants: none was removed, and the adapted ones plant the same defects. `retry-closes-contest` has a twin for version 5.

## Adapted reproduction scripts

Each ran on `61b2c117`, without the flag or setting that it lacks.

- `set-archive-keeps-incomplete-bucket` (both variants), `applied-proposal-drops-only-bucket`, `refilled-bucket-lacks-rationales`, `part-conflict-counts-as-stored`, `stale-bucket-loses-evidence` (both): only `--allow-single-copy` is added. All show their bugs.
- `recovered-rationales-block-eviction` (two adaptations): both show the bug, with 40 rationales missing.
- `repeated-rationale-corrupts-index`: shows the cause, a slot that grows to 17 extents, with the original patch. It ends before audits fail, and omits eviction.
- `rehearsal-fails-beside-load`: shows the bug. The fix needs the new mark.
- `added-replicas-cannot-move`: shows the bug if `peer_addresses` replaces `added_addresses`; with neither, the old nodes never get ready.
- `reply-shapes`: its four changed cases guard an earlier fix, so they pass. They still require the repeated call, but no longer cover an approval after a cut stream.
- The new scripts for a shrinking context, a slow context check and late ballots after a restore: all three show their bugs.

## Tests that seemed to fail only under load

- `TestEverySignalOfTheHostReachesTheReplica` failed always, because its cluster had no archive for `HasArchive`. With one, 18 of 18 runs pass.
- `TestTokensQueueResolveAndPayments` failed on a checkout before `bc3385c4`: its model refused the health check, which is now an outage. `21d4b3af` repeats the failure after 140 s, and 36 of 36 later runs pass.
- `TestEntryWithoutAnIntactCopy…`: in 4 of 48 runs the audit succeeded while the file was still damaged, so no scrub had won a race. The block cache is the likely source.
  Repeating the damage until a read failed was a wrong fix, which timed out in 2 of 80 runs. Observing the file passes 192 of 192.
