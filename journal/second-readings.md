# Second readings of changed tests

A reader who wrote none of the changes continued [the first reading](version-6-test-changes.md). No change hides a defect of version 6.

## The simulation's payment check

The reader ran the first two seeds with the check before `69956dd9`, and compared the records with the signed votes and `docs/reference`.

- **710092: the payment is right.** All three honest replicas of four approve in both attempts, and no ballot is missing or abstains. One liar denies twice, under two families, and a contest needs two replicas.
  The check took its second denial for missing. A rival is judged at least as strictly as a missing ballot, except beside that replica's own rival in another family.
- **710313: no payment was in question.** An abort lists a replaced key's successor as missing, and the ledger ends the old key's exclusion before the commit's decisions. The check is stricter, because that exclusion now waives nothing.
- The check of version 5 now counts a liar's denial in an abort, and the liveness check has lost an exception. Both are stricter. Six payment mutants ran afterwards, and all were caught.

The [later changes](bugs/payment-check-misjudges-records.md) were read, but their seeds were not replayed:

- 809122 and 809440 change only which holds are justified, and no test of a release. 812230 and 815260 make a release stricter.
- **816000 is less strict, for version 5 only.** The payment rests on a waiver that is in force, but the record does not name it, as the guarantee demands. That is [a defect of version 5](bugs/record-omits-waiver-of-removed-replica.md), whose records cannot change. `TestRetryNamesTheWaiverOfARemovedReplica` covers version 6.

## Tests of `61b2c117` that are gone

| Test | Successor | Verdict |
|---|---|---|
| `TestUndecidedAttemptFollows…`, `TestAbortWaitsForPromoted…` | The same under version 5, and `TestAttemptKeepsTheVotersOfItsAdmission` | As strict. |
| `TestConversionOfEachAcceptedNumber…` | `TestEachAcceptedNumberReadsBackUnchanged` | Stricter. |
| `TestDeclaredContextCausesNoPaddedPrompt` | `TestDeclaredContextCausesAPaddedPromptOnlyForTheFirstLongCount` | The same votes and exact counts. The padded prompt is the cost of a fix. |
| `TestEpochsDoNotShortenAPage…` | `TestPageLimitFallsToOneRecord`, and the console's check of its `Prefer` header | Less strict: nothing checked that the header lifts the cap. `TestEpochsDoNotShortenAPageThatOmitsThem` now does. |
| `TestErasureLocatesAReply…` | `TestErasureRemovesAReplyWhoseVoteWasNotCounted` | Stricter: an expected failure became a test on a cluster. |
| `TestErasureRemovesTheFacts…`, `TestErasureRemovesTheText…` | `TestErasureKeepsTheEvidenceOfAFailedCheckVerifiable`, `TestVoteWithMoreText…` | Two expected failures were **inverted, not fixed**. [The text stays by design](bugs/texts-survive-an-erasure.md#the-text-in-an-exclusion-record-stays), bounded and reported. |
| `TestLateVotesWithoutAShardBacklog…` | Tests of the pacer, the detector and their wiring | As strict in parts, but none covers the whole path. The old expected failure passed as a plain test in one run. |

## Changes from `1553cf72` to `7fd15ee8`

Three were less strict, and are restored:

- `requireArchiverRefuses` no longer required the refusal to name `quorate archiver take-over`.
- `archivesim` never deleted a tile whose path an earlier generation has, even with other content. It now deletes the tile and its equal copies.
- `check-total-loss.sh` passed `--allow-single-copy` for the versioned bucket too, and so could not show [a wrong refusal](bugs/single-copy-after-a-restore.md).

The exception in `clustersim`'s liveness check tolerated [a defect](bugs/activation-starts-no-review.md); both are gone. The other changes add cases or move a call.

## Other changes

| Change | Verdict |
|---|---|
| `TestSegmentThatThePeersHaveEvictedIsNotLost` | Stricter: each peer is the faulty one in turn. |
| `TestDissentDoesNotReduceTheCapacityOfAReplica` | As strict for version 5. Less strict for version 6, where three consecutive dissents [limit the capacity on purpose](bugs/false-report-of-room.md); another test fixes that boundary. |
| The eviction tests' expiry, from 2 s to 8 s | As strict. It is a parameter of the fixture, and no assertion changed. |
| The mutant `unusable-reply-shows-health` | It plants the same defect, and is caught. |
| The alert cases | Stricter: three alerts must fire earlier, and have more healthy cases. |
| `TestTruncatedPromptOfANewLengthIsNoBaseline`, `TestRedrawWaitsForACurrentLedger` | Stricter. |
| `TestAmendmentFromAPipe…` | Stricter than the expected failure of the release. Its first version also covered a pipe that stays open; that part of the fix was undone, and is a known issue. |
| `TestFirstPromptsOfGrowingLength…`, `TestSlightTruncationAtAUsualContextSize…` | They allow the first padded prompt, which a fix needs, and bound its delay or count. |
| `TestByzantineLagKeepsTheWaitBounded`, the JSON check of `conformance` | As strict. |

A later reader found the changes to `conformance` as strict, and `TestADamagedPolicyIsRepairedByItself`, which now ignores the slot of a late finalization, only marginally weaker. That slot must now be one without evidence.

**No second reader has checked this one.** `TestTwentyAdjustersOnTwoGatewaysRarelyConflict` failed once under the race detector, where four nodes, two gateways and 20 callers share one thread: three callers got `503`.
That is the documented answer if a lease is [undecided](queue-leases.md#an-undecided-lease) or a read times out. With `-short`, a caller now repeats such a request up to four times; the ordinary run is unchanged. On half a core the old test failed 6 of 8 runs, and the new one none.

## Adapted reproductions and the recorded-history checker

These were read, not run. [The list](reproductions.md) has each adaptation. The rebased patches plant the same faults, and the copies not named here keep or tighten their verdict.

- `models-7` is less strict: it drops the bound of five calls for a claim that always gets `429`. `TestClaimThatAlwaysFailsDelaysNoOther` bounds the repeated calls.
- `K45` waits 30 s instead of 10 s. The release already documented a check every 25 s.
- `faulty-1` proves nothing, because neither its eviction nor its trigger occurs.
- `K16` ends while the nodes are halted, so it no longer shows the acceptance to a serving cluster.
- `models-1 refused_filler` and `endpoints-20` to `-22` add a setting or prefix that the product now demands. `stream-error-field` requires a denial where it required an approval.
- The checker of recorded histories rejected every abstention without a reply. It now demands a recorded cause for each abstention, and has ten planted violations for that. This is as strict as version 6 allows.
