package ledger

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// pendingHistory is the queue, in admission order, of one history's tallies that have no record.
type pendingHistory struct {
	first, last *tally
	length      uint64
}

// pendingSummary describes a pendingHistory. It is zero for an absent one.
type pendingSummary struct {
	length                uint64
	head, lastClaimDigest []byte
}

func (h *pendingHistory) getSummary() pendingSummary {
	if h == nil {
		return pendingSummary{}
	}
	return pendingSummary{h.length, h.last.HistoryHead, h.last.claimDigest[:]}
}

// getPendingDigest returns the claim digest of the attempt of claimID that has no record, or nil.
func (l *Ledger) getPendingDigest(claimID string) []byte {
	if pending := l.pendingByClaimID[claimID]; pending != nil {
		return pending.claimDigest[:]
	}
	return nil
}

// claimState adds what only admission needs to the result of Lookup.
type claimState struct {
	*wire.ClaimState
	// row belongs to the claim ID and history to its original. Each is nil before its first record.
	row, history *wire.ClaimRow
	// lastClaimDigest belongs to the history's last admitted submission.
	lastClaimDigest []byte
}

func (l *Ledger) readClaimState(claimID string) (claimState, error) {
	return l.readClaimStateWithHint(claimID, false)
}

// readClaimStateWithHint skips the store if the caller knows that it has no row of the history.
func (l *Ledger) readClaimStateWithHint(claimID string, isHistoryUnstored bool) (state claimState, err error) {
	originalID := claim.GetOriginalID(claimID)
	queue := l.pendingHistories[originalID]
	var history *wire.ClaimRow
	if isHistoryUnstored {
		history = l.index.GetChangedRow(originalID)
	} else if queue == nil || !queue.first.isFirstInHistory {
		if history, err = l.index.ReadRow(originalID); err != nil {
			return claimState{}, err
		}
	}
	row := history
	if history != nil && claimID != originalID {
		if row, err = l.index.ReadRow(claimID); err != nil {
			return claimState{}, err
		}
	}
	return buildClaimState(row, history, l.getPendingDigest(claimID), queue.getSummary()), nil
}

func buildClaimState(row, history *wire.ClaimRow, pendingDigest []byte, queue pendingSummary) claimState {
	state := claimState{ClaimState: &wire.ClaimState{}, row: row, history: history}
	for index, attempt := range row.GetAttempts() {
		state.Attempts = append(state.Attempts, &wire.AttemptState{
			ClaimDigest: attempt.ClaimDigest,
			RecordIndex: new(attempt.RecordIndex),
			Committed:   row.Committed && index == len(row.Attempts)-1,
		})
	}
	if row != nil {
		state.ResolutionRecordIndex, state.LateDissentRecordIndex = row.ResolutionRecordIndex, row.LateDissentRecordIndex
		state.FinalizationRecordIndex = row.FinalizationRecordIndex
	}
	if history != nil {
		state.LatestResolutionRecordIndex = history.LatestResolutionRecordIndex
		state.LatestLateDissentRecordIndex = history.LatestLateDissentRecordIndex
		state.LatestFinalizationRecordIndex = history.LatestFinalizationRecordIndex
		state.ErasureRecordIndex, state.LegalHoldRecordIndex = history.ErasureRecordIndex, history.LegalHoldRecordIndex
		state.AdmittedCount, state.DecidedCount = history.DecidedCount, history.DecidedCount
		state.LatestRecordIndex = new(history.LatestRecordIndex)
		state.LatestCommitRecordIndex = history.LatestCommitRecordIndex
		state.HeadDigest = history.Head
		if state.lastClaimDigest = history.AmendmentDigest; state.lastClaimDigest == nil {
			state.lastClaimDigest = history.Attempts[len(history.Attempts)-1].ClaimDigest
		}
	}
	if pendingDigest != nil {
		state.Attempts = append(state.Attempts, &wire.AttemptState{ClaimDigest: pendingDigest})
	}
	if queue.length > 0 {
		state.AdmittedCount += queue.length
		state.HeadDigest, state.lastClaimDigest = queue.head, queue.lastClaimDigest
	}
	return state
}

// readHistoryEntry returns the record that has sequence in a history, which must exist.
func (l *Ledger) readHistoryEntry(originalID string, sequence uint64) (record.Entry, error) {
	if err := l.rows.CommitBatch(); err != nil {
		return record.Entry{}, err
	}
	indexes, err := l.index.ListHistory(originalID, sequence, 1)
	if err != nil {
		return record.Entry{}, err
	}
	return l.log.ReadEntry(indexes[0])
}
