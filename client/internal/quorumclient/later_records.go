package quorumclient

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// LaterRecords holds the records that can make the decision of a claim ID outdated. Each may be nil.
type LaterRecords struct{ superseding, Resolution, lateDissent, Finalization *ProvenRecord }

// SelectWithLaterRecords returns decisions, and then the selectors that NewLaterRecords needs.
func SelectWithLaterRecords(claimID string, decisions Selector) []Selector {
	return []Selector{decisions, selectSuperseding(claimID), SelectResolution(claimID), selectLateDissent(claimID), SelectFinalization(claimID)}
}

// NewLaterRecords takes the result of a read with SelectWithLaterRecords.
func NewLaterRecords(newest []*ProvenRecord) *LaterRecords {
	return &LaterRecords{superseding: newest[1], Resolution: newest[2], lateDissent: newest[3], Finalization: newest[4]}
}

// AnnotateResult adds the records of r that concern result to it.
func (r *LaterRecords) AnnotateResult(result *verify.Result) {
	MarkSuperseded(result, r.superseding)
	if r.Resolution != nil {
		result.Resolution = new(r.Resolution.BuildEvent())
	}
	if r.lateDissent != nil && r.lateDissent.Entry.LateDissent.ContestedSequence == result.Decision.Sequence {
		result.LateDissent = new(r.lateDissent.BuildEvent())
	}
	if r.Finalization != nil && r.Finalization.Entry.Finalization.DecisionSequence == result.Decision.Sequence {
		result.Finalization = new(r.Finalization.BuildEvent())
	}
}

// MayOmitRecord reports whether the annotated result may lack a record that precedes one of r. A faulty node can
// prove a record that is newer than the replies of the quorum, and omit those in between.
func (r *LaterRecords) MayOmitRecord(result *verify.Result) bool {
	switch decided := &result.Decision; {
	case r.lateDissent != nil && result.LateDissent == nil, r.Finalization != nil && result.Finalization == nil:
		return true
	case r.Resolution != nil:
		return r.Resolution.Entry.Resolution.Sequence != decided.Sequence+1
	default:
		return result.SupersededBy != "" && (decided.Outcome != claim.SemanticCommit || decided.IsOpen())
	}
}

// GetHistoryPosition returns the zero values for a record that belongs to no history.
func (r *ProvenRecord) GetHistoryPosition() (originalID string, sequence uint64) {
	claimID, sequence, _ := r.Entry.GetHistoryPosition()
	return claim.GetOriginalID(claimID), sequence
}

// IsSuperseding reports whether the record is a resolution, or a commit or finalization without a hold, each of which supersedes
// the earlier claim IDs of its history.
func (r *ProvenRecord) IsSuperseding() bool {
	return r.Entry.Resolution != nil || r.Entry.Finalization != nil && r.Entry.Finalization.Hold == "" ||
		r.Entry.Decision != nil && r.Entry.Decision.IsCommit() && r.Entry.Decision.Hold == ""
}

// MarkSuperseded sets result.SupersededBy if superseding, which may be nil, belongs to a later claim ID.
func MarkSuperseded(result *verify.Result, superseding *ProvenRecord) {
	if superseding == nil {
		return
	}
	claimID, sequence, _ := superseding.Entry.GetHistoryPosition()
	// The finalization of an earlier claim ID can follow the decision of a later one.
	if finalized := superseding.Entry.Finalization; finalized != nil {
		sequence = finalized.DecisionSequence
	}
	if sequence > result.Decision.Sequence && claimID != result.Decision.ClaimID {
		result.SupersededBy = claimID
	}
}

// SelectWithRetentionState selects the newest record of the history of claimID, its erasure, and the newest change of its legal hold.
func SelectWithRetentionState(claimID string) []Selector {
	selectCommands := func(getIndex func(*wire.ClaimState) *uint64, actions ...string) Selector {
		return Selector{getIndex: getIndex, matches: func(proven *ProvenRecord) bool {
			admin := proven.Entry.Admin
			return admin != nil && admin.Applied && admin.Command.ClaimID == claim.GetOriginalID(claimID) && slices.Contains(actions, admin.Command.Action)
		}}
	}
	return []Selector{
		SelectHistory(claimID),
		selectCommands(func(state *wire.ClaimState) *uint64 { return state.ErasureRecordIndex }, record.ActionEraseHistory),
		selectCommands(func(state *wire.ClaimState) *uint64 { return state.LegalHoldRecordIndex }, record.ActionAddLegalHold, record.ActionRemoveLegalHold),
	}
}
