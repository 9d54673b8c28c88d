#!/usr/bin/env bash
# Proves that the checks can fail. Each mutant seeds one bug through a compiler overlay, so no
# source file changes. The named check must fail with the bug and pass without it.
# Usage: scripts/check-mutants.sh [MUTANT...]
set -euo pipefail
cd "$(dirname "$0")/.."
selected_mutants=" $* "
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
simulation_package=./internal/sim/clustersim
mutant_count=0
edit_count=0
max_job_count=$(($(nproc) / 5 + 1))

# replace_text FILE OLD NEW adds an edit to the next mutant. OLD must occur exactly once.
replace_text() {
  local content
  content=$(<"$1")
  if [[ $content != *"$2"* || ${content#*"$2"} == *"$2"* ]]; then
    echo "$1 does not contain exactly one '$2'; update $0" >&2
    exit 1
  fi
  edit_count=$((edit_count + 1))
  local copy="$work_directory/$edit_count.go"
  printf '%s%s%s\n' "${content%%"$2"*}" "$3" "${content#*"$2"}" >"$copy"
  overlay_entries+=("\"$PWD/$1\": \"$copy\"")
}
overlay_entries=()

# start_check CHECK NAME ARGUMENT... runs the function CHECK on the pending edits in the background, if the
# mutant is selected. Some mutants are caught only by a timeout.
start_check() {
  local -r overlay_path="$work_directory/$2.json" log_path="$work_directory/$2.log"
  (IFS=,; echo "{\"Replace\": {${overlay_entries[*]}}}") >"$overlay_path"
  overlay_entries=()
  [[ $selected_mutants == "  " || $selected_mutants == *" $2 "* ]] || return 0
  mutant_count=$((mutant_count + 1))
  while (($(jobs -pr | wc -l) >= max_job_count)); do wait -n || true; done
  "$@" | tee "$work_directory/$2.result" &
}

expect_violation() { start_check check_violation "$@"; }
expect_failure() { start_check check_failure "$@"; }

# run_mutant PACKAGE TEST_ARGUMENT... tests the edits in overlay_path and stores the output in log_path.
run_mutant() { go test -vet=off -count=1 -overlay "$overlay_path" "$@" >"$log_path" 2>&1 || true; }

report_survivor() {
  echo "NOT CAUGHT $1: $2"
  tail -n 20 "$log_path"
}

# check_violation NAME CHECK REPLICA_COUNT [FLAG...] searches simulation seeds for a violation of CHECK.
check_violation() {
  local simulation=("$simulation_package" -run '^TestSeeds$' -replicas "$3" "${@:4}") violation seed
  run_mutant "${simulation[@]}" -seeds 600 -only-check "$2"
  if ! violation=$(grep -m 1 -oE "seed [0-9]+, [0-9]+ replicas: violation of $2 .{0,110}" "$log_path"); then
    report_survivor "$1" "no seed violates $2"
    return
  fi
  seed=${violation#seed }
  if go test -count=1 "${simulation[@]}" -first-seed "${seed%%,*}" -seeds 1 >"$log_path" 2>&1; then
    echo "caught $1: $violation"
  else
    report_survivor "$1" "seed ${seed%%,*} also fails without the bug"
  fi
}

# check_failure NAME PACKAGE TEST
check_failure() {
  run_mutant "$2" -run "^$3\$"
  if ! grep -q -- "^--- FAIL: $3 " "$log_path"; then
    report_survivor "$1" "$3 does not fail"
  elif go test -count=1 "$2" -run "^$3\$" >"$log_path" 2>&1; then
    echo "caught $1: $3 fails"
  else
    report_survivor "$1" "$3 also fails without the bug"
  fi
}

# The second edit disables the start-up validation that would refuse such a committee.
replace_text cluster/membership.go 'return replicaCount - ComputeFaultLimit(replicaCount)' 'return replicaCount - ComputeFaultLimit(replicaCount) - 1'
replace_text internal/protocol/decision/rule.go 'threshold > quorum {' 'threshold > quorum+1 {'
expect_violation quorum-of-8 agreement 13

# The node and the simulation share this function.
replace_text internal/core/replica/stage.go 'if o.UnsyncedStore != nil {' 'if false {'
expect_violation no-fsync durability 4

replace_text internal/core/replica/orderer_signing.go $'o.requestSync()\n\to.sendMessage(peering.Broadcast, peering.WrapBlock(' 'o.sendMessage(peering.Broadcast, peering.WrapBlock('
expect_violation block-before-fsync durability 4

replace_text internal/core/replica/orderer_signing.go $'o.requestSync()\n\to.sendMessage(peering.Broadcast, peering.WrapAcknowledgement(' 'o.sendMessage(peering.Broadcast, peering.WrapAcknowledgement('
expect_violation acknowledgement-before-fsync durability 4

replace_text internal/core/consensus/acknowledge.go 'max(c.ownRound, ownRound)' 'c.ownRound'
expect_violation skip-recovery block-conflict 4

replace_text internal/core/consensus/acknowledge.go 'state.round < c.firstAcknowledgedRound' 'false'
expect_failure acknowledge-settled-rounds "$simulation_package" TestSequentialDiskLossesCertifyOneBlock

replace_text internal/core/consensus/acknowledge.go 'c.storeBlock(state, author)' ''
expect_violation acknowledge-without-storing acknowledgement 4

replace_text internal/core/consensus/certify.go '!held.HasValidSignature(c.membership)' 'false'
expect_violation unverified-certificates liveness 4

replace_text internal/core/consensus/decide.go 'supporters.Count() > c.membership.GetFaultLimit()' 'supporters.Count() >= c.quorum'
expect_violation indirect-rule-needs-quorum agreement 4

replace_text internal/core/consensus/budget.go 'maxUnacceptedBlocks = 2' 'maxUnacceptedBlocks = 1000'
expect_failure no-memory-bound "$simulation_package" TestUnreferencedBlocksUseBoundedMemory

replace_text internal/core/consensus/propose.go 'return parents[:length]' 'return parents[:min(length, 1)]'
expect_failure late-blocks-unreferenced "$simulation_package" TestDistantReplicasStillCount

replace_text internal/core/voting/timers.go 'canVote && !wasPaused' '!wasPaused'
expect_failure timers-run-during-outage "$simulation_package" TestDispersalOutageAbortsNothing

replace_text internal/core/ledger/legacy/timeliness.go 'open.AdmissionIndex < e.state.Watermarks.Window' 'false'
expect_failure late-vote-ends-slowness ./internal/core/ledger TestSlowReplicaKeepsVotingAndIsAwaitedFromItsFirstTimelyVote

replace_text client/internal/quorumclient/query.go 'hasQuorum := q.replyCount >= voters.Quorum' 'hasQuorum := q.replyCount >= 1'
replace_text client/internal/quorumclient/query.go 'q.replyCount >= q.voters.Quorum' 'q.replyCount >= 1'
replace_text client/internal/quorumclient/quorum_read.go 'quorum := progress.Voters.Quorum;' 'quorum := 1;'
expect_failure read-from-one-node ./client TestReadDoesNotTrustFewerThanAQuorum

replace_text internal/protocol/decision/rule.go 'threshold: threshold' 'threshold: replicaCount/2 + 1'
expect_violation support-threshold-of-7 validity 13

replace_text internal/core/ledger/admission/admission.go 'bytes.Equal(source.Predecessor, state.HeadDigest)' '!bytes.Equal(nil, []byte{0})'
expect_violation no-predecessor-check order 4

replace_text internal/core/ledger/replicated/conditions.go 'values[len(values)-s.Membership.GetQuorum()]' 'values[len(values)-s.Membership.GetFaultLimit()]'
expect_failure window-ended-by-f-replicas "$simulation_package" TestFalseReportsChangeNoOutcome

replace_text internal/core/ledger/replicated/conditions.go 'reportCount >= s.Membership.GetQuorum()' 'reportCount >= s.Membership.GetFaultLimit()'
expect_failure unreachable-to-f-replicas "$simulation_package" TestFalseReportsChangeNoOutcome

replace_text internal/protocol/decision/candidate.go 'candidate.dissenters[ballotIndex].SetMember' 'candidate.dissenters[0].SetMember'
expect_failure revote-erases-dissent ./internal/core/ledger TestRevoteNeverErasesDissent

replace_text internal/core/ledger/legacy/evaluate.go 'open.AdmissionIndex >= e.state.Watermarks.Revote' 'true'
expect_failure revote-awaits-withheld-votes ./internal/core/ledger TestCommitOnFirstBallotsAwaitsNoSecondBallot

replace_text internal/core/replica/forkdetection/cold_start.go 'now >= c.deadline' 'true'
expect_failure cold-start-with-a-quorum "$simulation_package" TestNineOldDisksContinueFromFourCurrentOnes

replace_text internal/core/replica/forkdetection/cold_start.go '(known &^ c.restoredReplicas).Count()' 'known.Count()'
expect_failure restored-quorum-continues "$simulation_package" TestRestoredQuorumWaitsForEveryReplicaAndClientKey

replace_text internal/core/replica/forkdetection/conflict.go 'd.endorsement.getGeneration() > d.epochs.GetChain().GetGeneration()' 'false'
expect_failure endorser-continues-old-generation "$simulation_package" TestWithheldAcceptanceVoidsNoLaterCertificate

replace_text internal/core/replica/forkdetection/cold_start.go '&& hasCaughtUp {' '{'
expect_failure sign-below-shown-checkpoint "$simulation_package" TestShownCheckpointKeepsRestoredReplicasFromSigning

replace_text internal/core/replica/replica.go 'recordlog.ProtectRecords(store, signed.Size)}' 'store}; _, _ = signed, recordlog.ProtectRecords'
expect_failure replay-overwrites-records "$simulation_package" TestReplayUnderOtherRulesChangesNoRecord

replace_text internal/core/replica/statesync/transfer.go 'VerifyRange(logRange, t.target.Size, t.target.Root); err != nil' 'VerifyRange(logRange, t.target.Size, t.target.Root); err != nil && false'
expect_failure unverified-records "$simulation_package" TestStateTransferRejectsFalseData

replace_text internal/core/replica/statesync/transfer.go 'sha256.Sum256(t.body) == t.target.StateDigest' 'len(sha256.Sum256(t.body)) > 0'
expect_failure unverified-snapshot "$simulation_package" TestStateTransferRejectsFalseData

replace_text internal/protocol/evidence/check.go 'evidence.Headers[0].Incarnation != evidence.Headers[1].Incarnation' 'false'
expect_violation cross-incarnation-evidence exclusion 7

replace_text internal/core/replica/queries.go 'return e.isVoting && ' 'return '
expect_failure read-before-ready "$simulation_package" TestRestoredQuorumAnswersNoReadBeforeItIsReady

replace_text record/hold.go 'case s.HasOpenDissent:' 'case false:'
expect_failure retry-erases-dissent ./internal/core/ledger TestHoldsOfAHistory

replace_text record/history.go '!decided.OpensDissent()' '!decided.IsDisagreement()'
expect_failure retry-erases-too-few-answers ./internal/core/ledger TestHoldsOfAHistory

replace_text internal/core/ledger/finalization/dissent_search.go 'found.closable = append(found.closable, earlier)' ''
expect_failure retry-ignores-aborted-ballots ./internal/core/ledger TestHoldsOfAHistory

replace_text internal/core/ledger/legacy/hold.go 't.Facts.Attempt > 1' 'false'
expect_failure retry-ignores-missing-replicas ./internal/core/ledger TestRetryWaitsForTheReplicasThatCanCloseTheDissent

replace_text internal/core/ledger/legacy/evaluate_all_ballots.go 'open.Facts.Attempt > 1' 'false'
expect_failure retry-commits-early ./internal/core/ledger TestRetryWaitsForTheReplicasThatCanCloseTheDissent

replace_text internal/core/ledger/legacy/evaluate_all_ballots.go 'e.state.Conditions.GetPresentMask()' 'e.state.Conditions.ReachableMask'
expect_failure unreachable-dissent-is-lost ./internal/core/ledger TestLastBallotsCount

replace_text internal/core/ledger/legacy/evaluate_all_ballots.go 'legacydecision.IsPayoutFinal(input, result)' '(legacydecision.IsPayoutFinal(input, result) || true)'
expect_failure early-commit-skips-a-tier ./internal/core/ledger TestLastBallotsCount

replace_text internal/core/ledger/legacy/evaluate_all_ballots.go 'e.state.Conditions.ReachableMargin' 'e.state.Conditions.SupportMargin'
expect_failure early-commit-ignores-support-margin ./internal/core/ledger TestBallotOrderDoesNotDecideHowManyDisputedClaimsArePaid

replace_text internal/core/ledger/legacy/late_dissent.go 'lateMask&^closing.Input.AwaitedMask == 0' 'true'
expect_failure late-dissent-is-dropped ./internal/core/ledger TestLateBallotsOpenDissentOnlyIfTheyContestTheCommit

replace_text internal/protocol/decision/assessment.go 'CountRepresented(a.outstanding|a.abstainers|rivals)' 'CountRepresented(a.outstanding|a.abstainers)'
expect_violation conclusive-despite-rivals payment 7

replace_text internal/protocol/decision/assessment.go 'a.outstanding != 0 &&' 'false &&'
expect_violation missing-ballot-consents payment 7

replace_text internal/protocol/decision/assessment.go 'a.Waivers.HasTimedOut && a.abstainers|rivals == 0' 'a.Waivers.HasTimedOut && a.abstainers == 0'
expect_violation timeout-ignores-rivals payment 7

replace_text internal/protocol/decision/assessment.go '&^ a.Waivers.WithDissent' '&^ a.Waivers.WithDissent &^ a.Waivers.ByAdmin'
expect_violation waiver-ignores-dissent payment 7

replace_text internal/protocol/decision/assessment.go 'return discounted' 'return conclusive'
expect_failure marked-dissent-is-ignored ./internal/core/ledger TestDissentOfMarkedReplicasIsHeldUntilTheAdminWaivesIt

replace_text internal/protocol/decision/review.go 'return lowestGrade == conclusive' 'return true'
expect_failure retry-of-version-5-closes-contest ./internal/core/ledger TestHoldsOfAHistory

replace_text internal/protocol/decision/retry.go 'review.IsDisputedEarlier = true' ''
expect_violation retry-closes-contest payment 7 -only-disputes

replace_text internal/protocol/decision/assessment.go 'input.KeepsAllBallots && ballot.isAbstention()' 'false'
expect_violation abstention-consents payment 7 -only-disputes

replace_text internal/protocol/decision/assessment.go 'a.Waivers.HasTimedOut && a.abstainers|rivals == 0' 'a.Waivers.HasTimedOut && rivals == 0'
expect_violation timeout-ignores-abstentions payment 7 -only-disputes

replace_text internal/protocol/decision/retry.go 'case ballot.isAbstention():' 'case false:'
expect_violation retry-replaces-abstention payment 7 -only-disputes

replace_text internal/protocol/decision/retry.go 'case !ballot.Cast:' 'case !ballot.Cast && attemptIndex == len(input.Aborts):'
expect_violation retry-replaces-missing-ballot payment 7 -only-disputes

replace_text internal/core/ledger/finalization/predecessors.go 'addLateBallots(attempt.Ballots, row)' \
  'addLateBallots(attempt.Ballots, row); for _, late := range row.GetLateBallots() { attempt.Ballots[late.Replica].Status = decision.NonVoting }'
expect_violation retry-ignores-late-answers payment 7 -only-disputes

replace_text internal/core/ledger/finalization/predecessors.go 'append(prior.RepeatedAborts, attempt)' '[]decision.AbortedAttempt{attempt}'
expect_violation retry-reads-one-abort payment 7 -only-disputes

replace_text internal/protocol/decision/dissent.go 'answers := listAnswers(input)' 'answers := listAnswers(input); if len(answers) == 1 { answers = nil }'
expect_violation abort-omits-lone-answer payment 7 -only-disputes

replace_text internal/protocol/decision/retry.go 'for replica := range ballots {' \
  'for replica := range ballots { if input.Waivers.ByRemoval.Contains(replica) { continue }'
expect_violation removal-erases-dissent payment 7 -only-disputes -only-membership

replace_text internal/core/ledger/admin/admin.go 'replica.Excluded = false' ''
expect_violation waiver-outlasts-exclusion payment 7

replace_text internal/core/ledger/admin/waivers.go 'e.state.WaivedMask &^= bit' ''
expect_violation removed-waiver-stays payment 7

replace_text internal/core/ledger/admin/waivers.go $'|= bit\n\t\te.state.ScheduleReviews(0)' '|= bit'
expect_failure waiver-finalizes-nothing "$simulation_package" TestWithheldBallotsDelayThePaymentUntilTheyAreWaived

replace_text internal/core/ledger/finalization/late_ballots.go 'f.records.IndexRecord(entry, f.records.AppendRecord(entry))' 'f.records.IndexRecord(entry, 0)'
expect_violation late-ballots-not-logged payment 7

replace_text internal/core/ledger/counting/late_vote.go 'policy.Check(&facts, form) != nil' 'false'
expect_failure unchecked-late-vote ./internal/core/ledger TestLateVoteIsCheckedLikeATimelyOne

replace_text internal/core/ledger/counting/late_vote.go 'c.Late.VotersByDecision[context.DecisionIndex].Contains(author)' 'false'
expect_failure repeated-late-vote-counts ./internal/core/ledger TestOnlyTheFirstLateVoteOfAReplicaCounts

replace_text internal/core/ledger/finalization/predecessors.go 'HasWaitingCommit: history.WaitingCount > 0' 'HasWaitingCommit: false'
expect_violation successor-does-not-wait payment 7

replace_text internal/core/ledger/finalization/commit_review.go 'f.state.OrderingMs + timeout.Milliseconds()' 'timeout.Milliseconds()'
expect_violation timeout-starts-at-genesis payment 7

replace_text internal/core/ledger/replicated/ordering_time.go 'min(s.TimeMs-previousTimeMs, maxOrderingStepMilliseconds)' 's.TimeMs - previousTimeMs'
expect_failure timeout-counts-outages ./internal/core/ledger TestReleaseTimeoutCountsOrderingTimeAndNeedsUnanimity

replace_text internal/core/rules/histories.go 'version6.CountsStalledTime = true' ''
expect_failure timeout-follows-record-time ./internal/core/ledger TestReleaseTimeoutRunsWhileTheRecordTimeIsInTheFuture

replace_text internal/core/ledger/resolution/checks.go 'return !c.guardsEveryWaitingCommit' 'return true'
expect_failure resolution-cancels-waiting-retry ./internal/core/ledger TestResolutionDoesNotCancelAWaitingRetry

replace_text internal/core/ledger/finalization/finalization.go 'input.Waivers.ByExclusion.SetMember(replica, f.state.IsExcluded(replica))' 'if f.state.IsExcluded(replica) { input.Ballots[replica].Status = decision.Excluded }'
expect_failure exclusion-removes-support ./internal/core/ledger TestExclusionTakesBackNoSupport

replace_text internal/core/ledger/generation.go 'l.state.WaivedMask, l.state.DissentWaivedMask = 0, 0' ''
expect_failure loss-revives-waivers ./internal/core/ledger TestAcceptedLossEndsEveryWaiver

replace_text internal/core/voting/ballots.go 'p.late.needsFullSearch = nil, true' 'p.late.needsFullSearch = nil, false'
expect_violation no-search-for-owed-ballots liveness 7

replace_text internal/core/voting/ballots.go 'vote.Context = decision.LateOrdinal,' 'vote.Context = decision.FirstOrdinal,'
expect_violation late-vote-reuses-ordinal vote 7

replace_text client/internal/quorumclient/revocations.go 'len(replies) >= voters.Quorum' 'len(replies) >= voters.Quorum-1'
expect_failure revocations-without-quorum ./client TestFaultyAndLaggingNodesCannotHideARevocation

replace_text internal/gateway/authorization.go 'waitForRead(ctx, maxAge); err != nil' 'waitForRead(ctx, maxAge); err != nil && false'
expect_failure unconfirmed-token ./internal/gateway TestGatewayNeedsAQuorumAtItsStartAndRepeatsALostRevocation

replace_text internal/core/replica/orderer_signing.go $'o.requestSync()\n\t\to.sendMessage(peering.Broadcast, wrapSignature(' 'o.sendMessage(peering.Broadcast, wrapSignature('
expect_violation checkpoint-before-fsync durability 4

replace_text internal/core/replica/executor_handoff.go 'work.commit.dagNumber == e.dagNumber' 'true'
expect_failure commit-after-end-of-epoch ./internal/core/replica TestCommitsAfterTheEndOfADAGAreDiscardedAndTheirOwnItemsProposedAgain

replace_text internal/core/replica/mempool/vote_queue.go 'q.reports[dueCount].voteCount <= q.poppedCount' 'true'
expect_failure report-overtakes-votes ./internal/core/replica/mempool TestReportFollowsTheVotesThatPrecedeIt

replace_text internal/core/ledger/claimindex/index.go 'x.rowVersion.Add(1)' ''
expect_failure view-reads-newer-rows ./internal/core/ledger TestViewAnswersAsOfItsCommitUntilASnapshotReplacesItsRows

replace_text internal/node/storage/write_order.go 'f.ordering.syncPredecessor != nil' 'false'
expect_failure store-ahead-of-block-log ./internal/node/storage TestStoreIsNeverDurableAheadOfItsLog

for signal in '!n.rationales.CanDisperse()' 'admission.IsModelUnavailable()' admission.IsBehind; do
  signal_name=${signal##*.}
  replace_text internal/node/host_state.go "$signal" false
  expect_failure "host-omits-${signal_name%()}" ./internal/node TestEverySignalOfTheHostReachesTheReplica
done

replace_text internal/node/loop.go 'isConnected: connected' 'isConnected: true'
expect_failure host-omits-disconnections ./internal/node TestEverySignalOfTheHostReachesTheReplica

replace_text internal/node/service.go 'err := read(current)' 's.node.executor.mutex.Lock(); err := read(current); s.node.executor.mutex.Unlock()'
expect_failure reads-wait-for-executor ./internal/node TestBlockedExecutorDelaysNeitherReadsNorOrdering

replace_text internal/node/service.go 'case !s.node.isClientKey(transport.GetCallerKey(ctx)):' 'case false:'
expect_failure replica-key-reads-claims ./internal/node TestClientServiceRefusesInvalidCalls

replace_text internal/node/voter/retry.go 'failure.MayConcernClaim' 'true'
replace_text internal/node/voter/results.go ' && failed.retries.lastFailure.MayConcernClaim' ''
expect_failure timeout-becomes-abstention ./internal/node/voter TestClaimThatAlwaysFailsDelaysNoOther

replace_text internal/node/voter/retry.go 'h.spuriousFailureCount += answered.retries.failureCount' ''
expect_failure partial-outage-becomes-abstention ./internal/node/voter TestUnreliableEndpointCausesNoAbstention

replace_text internal/node/voter/results.go 'q.losses.hasLostSample(finished) && result.Form' 'false && result.Form'
expect_failure approval-replaces-lost-sample ./internal/node/voter TestFailureThatSelectsDenialsYieldsNoApproval

replace_text internal/node/voter/excuses.go 'return logProbability < math.Log(maxCoincidenceProbability)' 'return logProbability < math.Inf(1)'
expect_failure selected-losses-pass-for-a-common-cut ./internal/node/voter TestClaimsThatAllLoseTheirFirstSampleAreNoCommonCut

replace_text internal/node/voter/evaluation.go 'return e.Cause == nil ||' 'return e.Cause == nil || e.AbstentionReason != ReasonModelFailed ||'
expect_failure unusable-reply-shows-health ./internal/node/model TestEndpointIsUnavailableWhileAllRepliesAreUnusable

replace_text internal/transport/tls.go 'return checkKey(remoteKey)' 'return nil'
expect_failure unpinned-keys ./internal/transport TestBothKeysArePinned

replace_text internal/transport/genesis.go 'presented[0] == o.digest' 'true'
expect_failure any-genesis ./internal/transport TestCallerWithAnotherGenesisIsRefused

replace_text internal/gateway/authorization.go '!slices.Contains(r.token.Scopes, scope)' '!slices.Contains(r.token.Scopes, scope) && false'
expect_failure any-scope ./internal/gateway TestScopesAndRevocations

replace_text internal/gateway/revocations.go 'return t.revoked[digest]' 'return false'
expect_failure revocation-stays-local ./internal/gateway TestRevocationReachesEveryGateway

quorum_method='GetQuorum() int { return ComputeQuorum(m.GetVoterCount()) }'
replace_text cluster/membership.go "$quorum_method" 'GetQuorum() int { for m.Previous != nil { m = m.Previous }; return ComputeQuorum(m.GetVoterCount()) }'
expect_violation quorum-of-cluster-json certificate 4 -only-membership

replace_text cluster/membership.go "$quorum_method" 'GetQuorum() int { return ComputeQuorum(m.GetMembers().Count()) }'
expect_violation quorum-includes-learners liveness 4 -only-membership

replace_text internal/core/consensus/core.go 'quorum: membership.GetQuorum(),' 'quorum: min(membership.GetQuorum(), 3),'
expect_violation consensus-keeps-its-quorum liveness 4 -only-membership

replace_text internal/core/replica/orderer_handoff.go 'o.recovery.ReopenCollection()' ''
expect_failure recovery-with-former-voters ./internal/core/replica TestUnfinishedRecoveryCollectsItsReportsAgainFromNewVoters

replace_text internal/core/replica/epochstore/store.go 'GetMembership().GetVoters()' 'GetMembership().GetMembers()'
expect_failure peer-table-counts-learners ./internal/core/replica TestLearnersCountInNoThresholdOfPeers

replace_text internal/core/ledger/replicated/membership.go 'rulesByEpoch, rulesByEpoch[membership.MembershipEpoch]' 'rulesByEpoch, rulesByEpoch[0]'
expect_failure threshold-of-cluster-json ./internal/core/ledger TestUndecidedAttemptOfRulesVersion5FollowsTheNewMembership

replace_text internal/core/ledger/finalization/commit_review.go 'f.state.RulesByEpoch[decided.MembershipEpoch]' 'f.state.Rule'
expect_failure finalization-under-new-membership ./internal/core/ledger TestLateDissentIsJudgedByTheFamiliesOfTheDecision

replace_text internal/core/ledger/finalization/commit_review.go 'f.state.ListEpochReplicas(aborted.MembershipEpoch)' 'f.state.ListEpochReplicas(commitEpoch)'
expect_failure retry-of-version-5-under-new-membership ./internal/core/ledger TestRetryJudgesAnAbortByTheMembershipOfThatAbort

replace_text internal/core/ledger/finalization/predecessors.go 'f.state.ListEpochReplicas(aborted.MembershipEpoch)' 'f.state.ListEpochReplicas(decided.MembershipEpoch)'
expect_failure retry-under-new-membership ./internal/core/ledger TestRetryJudgesAnAbortByTheMembershipOfThatAbort

replace_text client/internal/quorumclient/voters.go 'replyEpoch != v.MembershipEpoch' 'false'
expect_failure read-from-former-voters ./client TestReadCountsOnlyVotersInTheClientsMembershipEpoch

replace_text client/internal/quorumclient/archived_size.go 'sizes[len(sizes)-voters.Quorum]' 'sizes[len(sizes)-1]'
expect_failure archived-size-of-one-node ./client TestLiarsNeitherAdvanceNorDelayTheArchivedPayments

replace_text client/internal/quorumclient/archived_size.go 'sizes[len(sizes)-voters.Quorum]' 'sizes[len(sizes)-voters.WeakQuorumSize]'
expect_failure archived-size-without-a-quorum ./client TestNoReaderOmitsAShownPaymentFromACompletePage

replace_text internal/core/replica/eviction.go 'r[position].BucketDigest == bucketDigest' 'true'
expect_failure eviction-on-other-buckets ./internal/node/eviction TestAFailedCheckBlocksOnlyClaimsThatOtherNodesHaveNotVerified

replace_text internal/core/replica/eviction.go 'reported.FirstIndex <= index' 'true'
expect_failure eviction-without-own-proof ./internal/node/eviction TestHolderKeepsTheClaimsThatItsPeersHavePassedWithoutReading

replace_text client/audit_batches.go 'counts[reply[position]] >= weakQuorumSize &&' 'counts[reply[position]] >= weakQuorumSize-1 &&'
expect_failure audit-state-of-f-nodes ./client TestFourLiarsDetermineNoAuditState

replace_text internal/archive/compressor.go 'c.sample[claim.GetOriginalID(claimID)]' 'c.sample[claim.GetOriginalID(claimID)+claimID]'
expect_failure dictionary-of-one-history ./internal/archive TestDictionaryHoldsNoWordOfASingleHistory

replace_text internal/archive/archiver/evidence_reconcile.go 'admin.Command.Action != record.ActionEraseHistory' 'admin.Command.Action != record.ActionAddLegalHold'
expect_failure erasure-keeps-archived-keys ./internal/archive/archiver TestErasureDeletesTheKeysOfOneHistory

replace_text internal/archive/archiver/owner.go 'case stored.Generation != w.generation,' 'case true: return nil; case stored.Generation != w.generation,'
expect_failure copy-writes-the-bucket ./internal/node/restore TestRestoredClusterWritesNothingBeforeATakeover

replace_text internal/archive/archiver/fence.go 'leaseEnd == nil || time.Now().After(*leaseEnd)' 'leaseEnd == nil'
expect_failure write-after-a-takeover ./internal/archive/archiver TestArchiverThatWasCutOffDuringATakeoverWritesNothing

replace_text internal/archive/archiver/takeover.go 'case t.isOwner(stored):' 'case true:'
expect_failure takeover-of-a-running-owner ./internal/archive/archiver TestTakeoverFailsWhileAnArchiverOfTheOwnerRuns

replace_text internal/node/rationale/retrieval/collect.go 'c.droppedCount > c.holders.FaultLimit' 'c.droppedCount > 0'
expect_failure one-holder-hides-a-lost-segment ./internal/node/rationale TestSegmentThatThePeersHaveEvictedIsNotLost

replace_text internal/protocol/shardlayout/change.go 'faultLimit + 1 + sharedFaultLimit' 'faultLimit + 1'
expect_failure change-without-a-spare-holder ./internal/protocol/shardlayout TestChangeThatCouldLoseShardsIsRefused

replace_text internal/node/rationale/repair/scan_rebuild.go 'case missing.unreadable != nil,' 'case missing.unreadable == nil && s.verification != nil: return true; case missing.unreadable != nil,'
expect_failure verification-omits-new-votes ./internal/node/rationale TestVerificationCoversTheNewestVotes

replace_text internal/node/rationale/repair/scrub.go 'return holders.IsMisplaced(shard, s.Self)' 'return false'
expect_failure duplicate-holder-keeps-its-shard ./internal/node/rationale TestVotersThatDuplicateShardsMoveToThoseOfRemovedVoters

replace_text internal/node/erasure_queue.go 'if !wasVoter {' 'if false {'
expect_failure learner-forgets-its-erasures ./internal/node TestPromotionReopensTheErasuresOfALearner

replace_text internal/node/rationale/dispersal/dictionary_builder.go 'if !isSampled[reply.originalID] {' 'if true {'
expect_failure node-dictionary-of-one-history ./internal/node/rationale TestDictionaryHasNoWordOfASingleHistory

replace_text internal/node/eviction/read_back.go 'checker, batches[position])' 'checker, batches[max(position, len(batches)-1)])'
expect_failure eviction-reads-one-bucket ./internal/sim/archivesim TestNodesKeepAClaimThatEitherBucketLacks

replace_text internal/archive/archiver/takeover.go 'other.challenge == stored.Challenge' 'false'
expect_failure takeover-challenges-an-alias ./internal/sim/archivesim TestTakeoverOfOneBucketWithTwoURLs

replace_text internal/cli/admin/archive.go 'keptErr == nil && len(urls) > 1' '(keptErr == nil || true) && len(urls) > 1'
expect_failure alias-passes-for-a-new-bucket ./internal/sim/archivesim TestAliasOfABucketWithoutAnIDIsNoSecondCopy

replace_text internal/archive/archiver/pack_update.go 'missing.Subtract(u.slot.UnreadableRationales) != missing' 'missing != record.BallotSet{}'
expect_failure repaired-slot-stays-lost ./internal/sim/archivesim TestRepairedSlotWithAWithheldRationaleIsNotLost

wait
caught_count=$(cat "$work_directory"/*.result | grep -c '^caught ')
echo "$caught_count of $mutant_count mutants caught"
((caught_count == mutant_count))
