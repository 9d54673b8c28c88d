package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// ReadAudit returns the claim, the policy and the ballots behind the decision at recordIndex, with
// the late ballots so far and without the rationales. It fails with recordlog.ErrNoDecision or ErrNotArchived
// if the node cannot build it; any other error is a storage failure.
func (v *View) ReadAudit(recordIndex uint64) (*record.Audit, error) {
	decided, err := v.log.ReadDecision(recordIndex)
	if err != nil {
		return nil, err
	}
	stored, err := v.findTally(recordIndex)
	if err != nil {
		return nil, err
	}
	audit := &record.Audit{Decision: *decided, Inputs: evidence.NewAuditInputs(fillRuleInput(stored.Input, nil, make(ballotBuffer, v.replicaCount)))}
	if audit.Claim, err = (&claimReader{archive: v.archive, cache: v.auditedBlocks}).readClaim(stored, decided.ClaimDigest); err != nil {
		return nil, err
	}
	if audit.Claim.History, err = decodeHistoryContext(stored); err != nil {
		return nil, err
	}
	if audit.Policy, err = readPolicyDocument(v.store, v.genesisPolicy, decided.PolicyDigest); err != nil {
		return nil, err
	}
	lateVotes, err := v.readLateVotes(decided, recordIndex)
	if err != nil {
		return nil, err
	}
	votes := slices.SortedStableFunc(slices.Values(slices.Concat(lateVotes, stored.Votes)), func(left, right *wire.TallyVote) int { return cmp.Compare(left.Replica, right.Replica) })
	// The late vote of a reinstated replica replaces the vote that its exclusion has discarded.
	votes = slices.CompactFunc(votes, func(left, right *wire.TallyVote) bool {
		return left.Replica == right.Replica && left.IsSecond == right.IsSecond
	})
	for _, vote := range votes {
		proof, err := v.archive.proveArchivedVote(vote, v.auditedBlocks)
		if err != nil {
			return nil, err
		}
		ballots, castMask := &audit.Votes, stored.Input.CastMask
		if vote.IsSecond {
			ballots, castMask = &audit.SecondVotes, stored.Input.SecondCastMask
		}
		auditVote, err := evidence.NewAuditVote(proof, !hasReplica(castMask, int(vote.Replica)))
		if err != nil {
			return nil, err
		}
		*ballots = append(*ballots, auditVote)
	}
	return audit, nil
}

func (v *View) findTally(recordIndex uint64) (*wire.Tally, error) {
	if open := v.talliesByRecordIndex.getValue(recordIndex); open != nil {
		if ballots := open.ballots.Load(); ballots != nil {
			return &wire.Tally{
				ClaimLocation: open.claimLocation, SubmissionIndex: open.submissionIndex, Input: ballots.input,
				HistoryContext: open.historyContext, Votes: new(voteBuffer).convertLocations(ballots.votes),
			}, nil
		}
	}
	return v.archive.readArchivedTally(recordIndex)
}

// ReadOverturnClaim returns the claim that the overturning resolution at recordIndex carried. It
// returns nil if the log has no such record there, and ErrNotArchived if the node lacks the claim.
func (v *View) ReadOverturnClaim(recordIndex uint64) (*claim.Claim, error) {
	if recordIndex >= v.GetLogSize() {
		return nil, nil
	}
	entry, err := v.log.ReadEntry(recordIndex)
	if err != nil || entry.Resolution == nil || !entry.Resolution.Overturns {
		return nil, err
	}
	stored, err := v.archive.readArchivedTally(recordIndex)
	if err != nil {
		return nil, err
	}
	return (&claimReader{archive: v.archive}).readClaim(stored, entry.Resolution.ClaimDigest)
}

// CheckRetention returns ErrDropped if the log has a record at recordIndex whose time proves that its claim
// is older than the horizon, whether or not this node has deleted it yet.
func (v *View) CheckRetention(recordIndex uint64) error {
	if v.retentionHorizon.IsZero() || recordIndex >= v.GetLogSize() {
		return nil
	}
	entry, err := v.log.ReadEntry(recordIndex)
	if err != nil {
		return err
	}
	var lagMilliseconds int64
	isOverturn := entry.Resolution != nil && entry.Resolution.Overturns
	if isOverturn {
		lagMilliseconds = getNearestRules(entry.Resolution.RulesVersion).Ledger.OverturnLagMilliseconds
	}
	if entry.GetTime().UnixMilli()+lagMilliseconds >= v.retentionHorizon.UnixMilli() {
		return nil
	}
	if isOverturn {
		return v.checkOverturnRetention(recordIndex, getNearestRules(entry.Resolution.RulesVersion).Ledger.RetainsOpenClaims)
	}
	return ErrDropped
}

// checkOverturnRetention returns ErrDropped if the archive entries up to the horizon prove that retention deletes the
// overturn at recordIndex. Unlike the time of a decision, its own proves nothing about the claims before it, which may keep it.
func (v *View) checkOverturnRetention(recordIndex uint64, hasPredecessorCounts bool) error {
	stored, err := v.archive.readArchivedTally(recordIndex)
	if errors.Is(err, ErrNotArchived) {
		// A node that has joined after the deletion has no row for the tally.
		return ErrDropped
	} else if err != nil {
		return err
	}
	claimIndex, horizonMs, isLaterClaimClosed := stored.ClaimLocation.GetArchiveIndex(), v.retentionHorizon.UnixMilli(), false
	for index := claimIndex + 1; index < v.archiveSize; index++ {
		entry, err := v.archive.readStoredEntry(index)
		if err != nil || entry.PreviousTimeMs >= horizonMs {
			return err
		}
		if isLaterClaimClosed || hasPredecessorCounts && index-entry.NeededPredecessorCount > claimIndex {
			return ErrDropped
		}
		isLaterClaimClosed = entry.GetTally().GetInput() != nil && entry.GetTally().ClaimLocation.GetArchiveIndex() >= claimIndex
	}
	if v.archiveTimeMs < horizonMs && (isLaterClaimClosed || hasPredecessorCounts) {
		return ErrDropped
	}
	return nil
}
