package ledger

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/lorvane/quorate/internal/core/ledger/tally"
)

// ComputeExtendedRoot returns the root that the log would have after records.
func (l *Ledger) ComputeExtendedRoot(records [][]byte) [32]byte {
	return l.log.ComputeExtendedRoot(records)
}

// AppendKeptRecords appends certified records whose commits are lost, and gives them their effect on the state. Only
// EnterGeneration may follow, because the result is the state of no commit.
//
// The records may decide any open attempt, so all open attempts and the admission queue are discarded, and their clients
// submit them again. The calibration stays as it is, because the records lack the ballots that it counts.
func (l *Ledger) AppendKeptRecords(records [][]byte) error {
	var body bytes.Buffer
	for part := range l.encodeSnapshot {
		body.Write(part)
	}
	snapshot, err := decodeSnapshot(body.Bytes())
	if err != nil {
		return err
	}
	l.auditLog.BeginCommit()
	for _, discarded := range slices.AppendSeq(slices.Collect(l.tallies.Iterate), l.queue.IterateClaims) {
		l.auditLog.AddRejectedClaim(discarded.GetOriginalID(), discarded.ClaimLocation)
	}
	snapshot.Tallies, snapshot.State.OpenClaimBytes = nil, 0
	l.publisher.InvalidateRows()
	if err := l.restoreSnapshot(snapshot); err != nil {
		return err
	}
	expectedRoot := l.ComputeExtendedRoot(records)
	entries, err := l.decodeRecords(records, l.GetLogSize())
	if err != nil {
		return err
	}
	for position, entry := range entries {
		// Such a command has its effect through the next record.
		isFollowedByEffect := position+1 < len(entries) && (entries[position+1].Epoch != nil || entries[position+1].Rules != nil)
		recordIndex := l.GetLogSize()
		if err := l.newExecution().admin.AppendKeptRecord(entry, records[position], isFollowedByEffect); err != nil {
			return fmt.Errorf("apply archived record %d: %w", recordIndex, err)
		}
	}
	if l.GetLogRoot() != expectedRoot {
		return fmt.Errorf("applying %d archived records has changed one of them", len(records))
	}
	// No closed tally will locate the discarded claims for an erasure.
	if limits := &l.GetRules().Ledger; limits.ListsDiscardedClaims {
		l.auditLog.AppendRejectedClaims(limits.MaxRejectedClaimsPerEntry)
	} else {
		l.auditLog.IndexRejectedClaims()
	}
	l.state.ScheduleReviews(0)
	return nil
}

// LacksUndecidedClaims reports whether the node does not store the claim of an undecided or queued attempt, which only a loss
// acceptance with DiscardsAttempts can then end without an abort. It is false under rules that allow no such acceptance.
func (l *Ledger) LacksUndecidedClaims() bool {
	if !l.GetRules().Ledger.ListsDiscardedClaims {
		return false
	}
	undecided := l.tallies.IterateUndecided(l.tallies.GetFirstUndecidedIndex(), l.state.AdmissionCount)
	for _, attempts := range []iter.Seq[*tally.Tally]{undecided, l.queue.IterateClaims} {
		for open := range attempts {
			if l.auditLog.IsSkipped(open.ClaimLocation.GetArchiveIndex()) {
				return true
			}
		}
	}
	return false
}
