package ledger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

var interactionSeedCount = flag.Uint64("interaction-seeds", 12, "the number of seeds of TestHistoriesStayConsistentAcrossActivationsMembershipsAndRestores")

// answeredAttempt holds a letter of formsByLetter for each replica index.
type answeredAttempt struct {
	*Attempt
	answers [cluster.MaxReplicaCount]rune
}

// interactionRun mixes what the simulation keeps apart: old rules and their activation, membership changes, and restores.
type interactionRun struct {
	membershipFixture
	random         *rand.Rand
	initialVersion uint32
	attempts       []*answeredAttempt
	silent         []int
	// Every voter reports these three in each commit.
	clock                            time.Time
	windowWatermark, expiryWatermark uint64
	// Both have joined by a state transfer. follower executes the later commits, and backup gets only their records.
	follower, backup *fixture
}

func TestHistoriesStayConsistentAcrossActivationsMembershipsAndRestores(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for seed := range *interactionSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := &interactionRun{random: rand.New(rand.NewPCG(seed, 9)), initialVersion: uint32(2 + (seed+1)%4), clock: startTime}
			r.fixture = newFixtureWithRules(t, r.initialVersion)
			r.executeItems(0)
			r.backup = r.copyByTransfer()
			for step := range 260 {
				r.executeRandomStep(step)
			}
			r.checkRestore()
			r.silent = nil
			for range 3 {
				r.executeItems(1)
				r.expiryWatermark = r.GetAdmissionCount()
				r.executeItems(1)
			}
			r.requireWaitingCount(0)
			r.checkHistories()
		})
	}
}

func (r *interactionRun) drawVoter() int {
	voters := r.GetMembership().GetVoters().ListReplicas()
	return voters[r.random.IntN(len(voters))]
}

func (r *interactionRun) executeRandomStep(step int) {
	if step%30 == 0 {
		r.silent = []int{r.drawVoter(), r.drawVoter(), r.drawVoter(), r.drawVoter()}[:r.random.IntN(5)]
	}
	var items [][]byte
	var command record.AdminCommand
	voter, newKey := r.drawVoter(), simkeys.DeriveKey(fmt.Sprint("key of step ", step))
	switch draw := r.random.IntN(100); {
	case draw < 32:
		items = append(items, encodeBatch(r.signBatch(clientKey, r.drawSubmission(fmt.Sprint("C", step)))))
	case draw < 49:
		r.windowWatermark = r.GetAdmissionCount()
	case draw < 57:
		r.expiryWatermark = max(r.GetAdmissionCount(), 1) - 1
	case draw < 64:
		r.clock = r.clock.Add(3 * time.Second)
	case draw < 69 && r.GetRules().Version < rules.LatestVersion:
		command = record.AdminCommand{Action: record.ActionActivateRules, RulesVersion: rules.LatestVersion}
	case draw < 69:
		command = record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"tiers":`, `"release_timeout_ms":9000,"tiers":`)}
	case draw < 79:
		actions := []string{record.ActionAddWaiver, record.ActionAddDissentWaiver, record.ActionRemoveWaiver, record.ActionReinstateReplica}
		command = record.AdminCommand{Action: actions[r.random.IntN(len(actions))], Replica: r.random.IntN(r.GetMembership().GetSize())}
	case draw < 82:
		command = r.newReplacement(voter, newKey)
	case draw < 94:
		command = record.AdminCommand{Action: record.ActionChangeMembership, Changes: r.drawChanges(voter)}
	case draw < 98:
		r.follower = r.copyByTransfer()
	default:
		r.backup = r.copyByTransfer()
	}
	if command.Sequence = r.GetStatus().AdminSequence + 1; command.Action != "" {
		items = append(items, r.encodeCommand(adminKey, command))
	}
	excluded := slices.DeleteFunc(r.GetMembership().GetVoters().ListReplicas(), func(replica int) bool { return !r.IsExcluded(replica) })
	if r.random.IntN(25) == 0 && len(excluded) < 2 {
		items = append(items, encodeAccusation(r.newBlockEquivocation(voter, r.round, 0)))
	}
	if r.executeItems(0.6, items...); command.Action == record.ActionReplaceReplica {
		r.keys[voter] = newKey
	}
}

// drawSubmission returns an original, an amendment, a retry or a resolution.
func (r *interactionRun) drawSubmission(claimID string) *wire.Submission {
	if draw := r.random.IntN(8); draw < 6 && len(r.attempts) > 0 {
		recentID := r.attempts[len(r.attempts)-1-r.random.IntN(min(len(r.attempts), 5))].Facts.ID
		if claimID = claim.GetOriginalID(recentID) + "~" + claimID; draw < 3 {
			claimID = recentID
		}
		if state := r.getState(claimID); draw == 0 {
			action := []record.ResolutionAction{record.KeepTotal, record.AcceptDecision}[r.random.IntN(2)]
			request := record.ResolutionRequest{ClaimID: claimID, ExpectedSequence: state.DecidedCount, Action: action}
			return &wire.Submission{Resolution: request.Encode(), Predecessor: state.HeadDigest}
		}
	}
	return r.newSubmission(newClaim(claimID, len(r.getState(claimID).Attempts)+1))
}

func (r *interactionRun) drawChanges(voter int) []cluster.Change {
	membership := r.GetMembership()
	changes := newChanges(cluster.PromoteLearner, membership.GetLearners().ListReplicas()...)
	if index := membership.GetSize(); r.random.IntN(2) == 0 {
		r.keys = append(r.keys[:index], simkeys.DeriveKey(fmt.Sprint("replica ", index)))
		addition := newAddition(index, simkeys.FormatVerifierKey(index, r.keys[index]))
		addition.Family = fmt.Sprint("f", r.random.IntN(4))
		changes = append(changes, addition)
	}
	if r.random.IntN(2) == 0 && membership.GetVoterCount() > 10 {
		return append(changes, newChanges(cluster.RemoveReplica, voter)...)
	}
	return append(changes, cluster.Change{Action: cluster.SetFamily, Replica: voter, Family: string("abcde"[r.random.IntN(5)])})
}

// executeItems executes one commit with items, in which each needed ballot of a replica that is not silent has ballotProbability.
func (r *interactionRun) executeItems(ballotProbability float64, items ...[]byte) {
	previous := r.GetMembership()
	report := encodeReportItem(&wire.Report{MaxRulesVersion: rules.LatestVersion, WindowWatermark: r.windowWatermark, UnixMilliseconds: r.clock.UnixMilli()})
	var blocks []*block.Block
	for _, replica := range r.random.Perm(previous.GetSize()) {
		if !previous.GetVoters().Contains(replica) {
			continue
		}
		draft := block.Draft{Round: r.round, Author: replica, Watermark: r.expiryWatermark, Items: append(r.drawBallots(replica, ballotProbability), report)}
		if !r.IsExcluded(replica) {
			draft.Items, items = append(items, draft.Items...), nil
		}
		blocks = append(blocks, r.signDraft(draft))
	}
	effects := r.executeCommit(blocks...)
	for _, admitted := range effects.Admitted {
		attempt := &answeredAttempt{Attempt: admitted}
		majority, errorRate := rune("AAAHLD"[r.random.IntN(6)]), []float64{0, 0, 0.07, 0.2}[r.random.IntN(4)]
		for replica := range attempt.answers {
			if attempt.answers[replica] = majority; r.random.Float64() < errorRate {
				attempt.answers[replica] = rune("AHLLDE-"[r.random.IntN(7)])
			}
		}
		r.attempts = append(r.attempts, attempt)
	}
	if effects.EpochEnded {
		r.epochs = append(r.epochs, r.certifyRecord(r.ListEpochRecords()[previous.Epoch], previous))
	}
	if r.follower != nil {
		r.follower.executeCommit(blocks...)
		require.Equal(r.t, r.GetLogRoot(), r.follower.GetLogRoot())
		require.True(r.t, r.state.EqualVT(r.follower.state.LedgerState))
	}
}

func (r *interactionRun) drawBallots(replica int, probability float64) (items [][]byte) {
	for _, attempt := range r.attempts {
		switch form := formsByLetter[attempt.answers[replica]]; {
		case slices.Contains(r.silent, replica) || r.random.Float64() >= probability:
		case r.NeedsVote(attempt.Subject, replica):
			items = append(items, r.encodePinnedVote(attempt.Subject, form))
		case !r.IsOpen(attempt.Subject):
			recordIndex := r.getState(attempt.Facts.ID).Attempts[attempt.Facts.Attempt-1].GetRecordIndex()
			isNeeded, err := r.NeedsLateBallot(recordIndex, attempt.Subject, replica)
			if require.NoError(r.t, err); isNeeded {
				items = append(items, encodeVoteItem(newLateVote(attempt.Attempt, recordIndex, form)))
			}
		}
	}
	return items
}

func (r *interactionRun) copyByTransfer() *fixture {
	r.restartFromSnapshot()
	copied := newFixtureWithRules(r.t, r.initialVersion)
	copied.transferState(r.fixture, r.GetCommitIndex())
	return copied
}

func (r *interactionRun) readRecords(firstIndex uint64) (records [][]byte) {
	for index := firstIndex; index < r.GetLogSize(); index = firstIndex + uint64(len(records)) {
		logRange, err := r.ReadRange(index, r.GetLogSize()-index, r.GetLogSize())
		require.NoError(r.t, err)
		records = append(records, logRange.Records...)
	}
	return records
}

// checkRestore requires that the records after the backup yield the state on which payments depend.
func (r *interactionRun) checkRestore() {
	require.NoError(r.t, r.backup.AppendKeptRecords(r.readRecords(r.backup.GetLogSize())))
	describeState := func(f *fixture) (values []any) {
		membership := f.GetMembership()
		for replica := range membership.GetSize() {
			values = append(values, f.IsExcluded(replica))
		}
		return append(values, membership.Replicas, membership.MembershipEpoch, f.state.WaivedMask, f.state.DissentWaivedMask,
			f.GetPolicy().GetDigest(), f.GetRules().Version, f.state.PolicyLogSize, f.GetStatus().Waiting)
	}
	require.Equal(r.t, describeState(r.fixture), describeState(r.backup))
	require.NoError(r.t, r.backup.EnterGeneration(1, nil, nil))
	r.backup.restartFromSnapshot()
	r.backup.setWaivers("")
}

// checkHistories requires that no commit takes effect past an unsettled one or past late dissent, that every history
// with either is in the queue, and that each decision and its finalization pass their audit.
func (r *interactionRun) checkHistories() {
	verifier, err := verify.New(r.state.Config)
	require.NoError(r.t, err)
	unsettledSequences, queueCauses, finalizationCount := map[string][]uint64{}, map[string]string{}, 0
	for index, encoded := range r.readRecords(0) {
		entry, err := record.Decode(encoded)
		require.NoError(r.t, err)
		claimID, sequence, isInHistory := entry.GetHistoryPosition()
		if !isInHistory {
			continue
		}
		originalID := claim.GetOriginalID(claimID)
		unsettled := unsettledSequences[originalID]
		if entry.Finalization != nil {
			sequence, finalizationCount = entry.Finalization.DecisionSequence, finalizationCount+1
		}
		switch _, setsTotal := entry.GetAwardedCents(); {
		case entry.Resolution != nil, setsTotal && entry.Decision != nil && !entry.Decision.SupportsFinalization():
			unsettled = nil
		case setsTotal:
			unsettled = slices.DeleteFunc(unsettled, func(other uint64) bool { return other == sequence })
			require.False(r.t, len(unsettled) > 0 && slices.Min(unsettled) < sequence, "record %d passes the sequences %v", index, unsettled)
		case entry.LateDissent != nil:
			unsettled = append(unsettled, 0)
		case entry.Decision != nil && entry.Decision.IsCommit():
			unsettled = append(unsettled, sequence)
		}
		unsettledSequences[originalID], queueCauses[originalID] = unsettled, entry.GetQueueCause()
		if entry.Decision != nil {
			require.NoError(r.t, verifier.VerifyAudit(r.buildAuditBundle(uint64(index), entry.Decision)), "record %d", index)
		}
	}
	for originalID, unsettled := range unsettledSequences {
		require.True(r.t, len(unsettled) == 0 || queueCauses[originalID] != "", "%s is neither settled nor in the queue", originalID)
	}
	r.t.Logf("%d finalizations and %d epochs", finalizationCount, len(r.epochs))
}

func (r *interactionRun) buildAuditBundle(recordIndex uint64, decided *claim.Decision) *verify.AuditBundle {
	certifyWithEpochs := func(index uint64) verify.Certificate {
		certificate := r.certifyRecord(index, r.GetMembership())
		certificate.Epochs = r.epochs
		return certificate
	}
	audit, err := r.ReadAudit(recordIndex)
	require.NoError(r.t, err)
	bundle := verify.NewAuditBundle(audit)
	bundle.Result.Certificate = certifyWithEpochs(recordIndex)
	if index := r.getState(decided.ClaimID).FinalizationRecordIndex; index != nil && decided.IsCommit() {
		bundle.Result.Finalization = &verify.Event{Certificate: certifyWithEpochs(*index)}
		bundle.Result.Finalization.Record, err = r.log.ReadEntry(*index)
		require.NoError(r.t, err)
	}
	return bundle
}
