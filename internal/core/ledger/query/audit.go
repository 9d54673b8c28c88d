package query

import (
	"cmp"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/policystore"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// ReadAudit returns the claim, the policy and the ballots behind the decision at recordIndex, with
// the late ballots so far and without the rationales. It fails with recordlog.ErrNoDecision or auditlog.ErrNotStored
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
	rule := v.rulesByEpoch[decided.MembershipEpoch]
	audit := &record.Audit{Decision: *decided, Inputs: evidence.NewAuditInputs(tally.FillRuleInput(rule, stored.Input, nil, new(tally.BallotBuffer)))}
	if audit.Claim, err = v.auditLog.NewClaimReader().ReadClaim(stored, decided.ClaimDigest); err != nil {
		return nil, err
	}
	if audit.Claim.History, err = tally.DecodeHistoryContext(stored); err != nil {
		return nil, err
	}
	if audit.Policy, err = policystore.ReadDocument(v.store, v.genesisPolicy, decided.PolicyDigest); err != nil {
		return nil, err
	}
	lateVotes, err := v.auditLog.ReadLateVotes(v.auditHead, decided, recordIndex)
	if err != nil {
		return nil, err
	}
	for _, vote := range v.listAuditVotes(decided, stored, lateVotes) {
		proof, err := v.auditLog.ProveVote(vote)
		if err != nil {
			return nil, err
		}
		ballots := &audit.Votes
		if vote.IsSecond {
			ballots = &audit.SecondVotes
		}
		auditVote, err := evidence.NewAuditVote(proof, isLateVote(stored, vote))
		if err != nil {
			return nil, err
		}
		*ballots = append(*ballots, auditVote)
	}
	return audit, nil
}

// listAuditVotes returns the votes of an audit in replica order. lateVotes holds those that followed the close of stored.
func (v *View) listAuditVotes(decided *claim.Decision, stored *wire.Tally, lateVotes []*wire.TallyVote) []*wire.TallyVote {
	rule := v.rulesByEpoch[decided.MembershipEpoch]
	votes := slices.SortedStableFunc(slices.Values(slices.Concat(lateVotes, stored.GetVotes())), func(left, right *wire.TallyVote) int { return cmp.Compare(left.Replica, right.Replica) })
	// A voter that was removed before the decision has no ballot in it.
	votes = slices.DeleteFunc(votes, func(vote *wire.TallyVote) bool { return !rule.GetVoters().Contains(int(vote.Replica)) })
	// The late vote of a reinstated replica replaces the vote that its exclusion has discarded.
	return slices.CompactFunc(votes, func(left, right *wire.TallyVote) bool {
		return left.Replica == right.Replica && left.IsSecond == right.IsSecond
	})
}

// isLateVote reports whether the decision of stored has not counted vote.
func isLateVote(stored *wire.Tally, vote *wire.TallyVote) bool {
	castMask := stored.Input.CastMask
	if vote.IsSecond {
		castMask = stored.Input.SecondCastMask
	}
	return !replicaset.Set(castMask).Contains(int(vote.Replica))
}

func (v *View) findTally(recordIndex uint64) (*wire.Tally, error) {
	if open := v.talliesByRecordIndex.getValue(recordIndex); open != nil {
		if ballots := open.Ballots.Load(); ballots != nil {
			return &wire.Tally{
				ClaimLocation: open.ClaimLocation, SubmissionIndex: open.SubmissionIndex, Input: ballots.Input,
				HistoryContext: open.HistoryContext, Votes: new(tally.VoteBuffer).ConvertLocations(ballots.Votes),
			}, nil
		}
	}
	return v.auditLog.ReadTally(recordIndex)
}

// ReadOverturnClaim returns the claim that the overturning resolution at recordIndex carried. It
// returns nil if the log has no such record there, and auditlog.ErrNotStored if the node lacks the claim.
func (v *View) ReadOverturnClaim(recordIndex uint64) (*claim.Claim, error) {
	if recordIndex >= v.GetLogSize() {
		return nil, nil
	}
	entry, err := v.log.ReadEntry(recordIndex)
	if err != nil || entry.Resolution == nil || !entry.Resolution.Overturns {
		return nil, err
	}
	stored, err := v.auditLog.ReadTally(recordIndex)
	if err != nil {
		return nil, err
	}
	return v.auditLog.NewClaimReader().ReadClaim(stored, entry.Resolution.ClaimDigest)
}

// ReadNote returns the note of the resolution at recordIndex. It returns nil if the log has no record with a
// note digest there, and auditlog.ErrNotStored if the node lacks the note.
func (v *View) ReadNote(recordIndex uint64) (*record.Note, error) {
	if recordIndex >= v.GetLogSize() {
		return nil, nil
	}
	entry, err := v.log.ReadEntry(recordIndex)
	if err != nil || !entry.Resolution.HasNoteDigest() {
		return nil, err
	}
	stored, err := v.auditLog.ReadTally(recordIndex)
	if err != nil {
		return nil, err
	}
	return v.auditLog.NewClaimReader().ReadNote(stored, entry.Resolution.NoteDigest)
}

// CheckRetention returns auditlog.ErrErased if the record at recordIndex belongs to an erased history, and
// auditlog.ErrDropped if the log has a record at recordIndex whose time proves that its claim
// is older than the horizon, whether or not this node has deleted it yet.
func (v *View) CheckRetention(recordIndex uint64) error {
	if v.retentionHorizon.IsZero() && v.erasedHistoryCount == 0 || recordIndex >= v.GetLogSize() {
		return nil
	}
	entry, err := v.log.ReadEntry(recordIndex)
	if err != nil {
		return err
	}
	if err := v.checkErasure(entry); err != nil || v.retentionHorizon.IsZero() {
		return err
	}
	var lagMilliseconds int64
	isOverturn := entry.Resolution.HasText()
	if isOverturn {
		lagMilliseconds = rules.GetNearestDefinition(entry.Resolution.RulesVersion).Ledger.OverturnLagMilliseconds
	}
	if entry.GetTime().UnixMilli()+lagMilliseconds >= v.retentionHorizon.UnixMilli() {
		return nil
	}
	if isOverturn {
		return v.auditLog.CheckOverturnRetention(v.auditHead, recordIndex, v.retentionHorizon.UnixMilli(), rules.GetNearestDefinition(entry.Resolution.RulesVersion).Ledger.RetainsOpenClaims)
	}
	return auditlog.ErrDropped
}
