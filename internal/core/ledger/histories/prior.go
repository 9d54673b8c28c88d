package histories

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// ReadFinalization returns the newest finalization of the commit in row, or nil.
func (r *Reader) ReadFinalization(row *wire.ClaimRow) (*record.Finalization, error) {
	if row.FinalizationRecordIndex == nil {
		return nil, nil
	}
	entry, err := r.log.ReadEntry(*row.FinalizationRecordIndex)
	return entry.Finalization, err
}

// ApplyFinalization returns decided, the last decision of row, with the answer and the hold that are in effect.
func (r *Reader) ApplyFinalization(decided *claim.Decision, row *wire.ClaimRow) (*claim.Decision, error) {
	finalized, err := r.ReadFinalization(row)
	return new(finalized.ApplyTo(*decided)), err
}

// Prior describes the records of a history before a decision. It is zero for the first one.
type Prior struct {
	record.HistoryState
	RecordCount uint64
	// ClosableAborts holds the aborts with Ballots behind the open dissent, unless the decision cannot close it.
	ClosableAborts []*claim.Decision
	// These are set from rules version 5. RepeatedAttempts is claim.Ballots.RepeatedAttempts.
	HasWaitingCommit bool
	QueueCause       string
	RepeatedAttempts int
	// HasLastingDissent is the part of HasOpenDissent that the decision cannot close.
	HasLastingDissent bool
	// These are set from rules version 6, and replace ClosableAborts.
	Predecessors
	RepeatedAborts []decision.AbortedAttempt
}

// Predecessors holds the members of claim.Ballots that summarize the earlier records of a history.
type Predecessors struct {
	FollowsLastingDissent bool
	OpenPredecessorIndex  *uint64
}
