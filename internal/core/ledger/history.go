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

// Lookup returns the executed state of claimID and of its history. It reads at most two rows,
// whatever the length of the history.
func (l *Ledger) Lookup(claimID string) (*wire.ClaimState, error) {
	state, err := l.readClaimState(claimID)
	return state.ClaimState, err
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
		history = l.changedRows[originalID]
	} else if queue == nil || !queue.first.isFirstInHistory {
		if history, err = l.readRow(originalID); err != nil {
			return claimState{}, err
		}
	}
	row := history
	if history != nil && claimID != originalID {
		if row, err = l.readRow(claimID); err != nil {
			return claimState{}, err
		}
	}
	state = claimState{ClaimState: &wire.ClaimState{}, row: row, history: history}
	for index, attempt := range row.GetAttempts() {
		state.Attempts = append(state.Attempts, &wire.AttemptState{
			ClaimDigest: attempt.ClaimDigest,
			RecordIndex: new(attempt.RecordIndex),
			Committed:   row.Committed && index == len(row.Attempts)-1,
		})
	}
	if row != nil {
		state.ResolutionRecordIndex, state.LateDissentRecordIndex = row.ResolutionRecordIndex, row.LateDissentRecordIndex
	}
	if history != nil {
		state.LatestResolutionRecordIndex = history.LatestResolutionRecordIndex
		state.LatestLateDissentRecordIndex = history.LatestLateDissentRecordIndex
		state.AdmittedCount, state.DecidedCount = history.DecidedCount, history.DecidedCount
		state.LatestRecordIndex = new(history.LatestRecordIndex)
		state.LatestCommitRecordIndex = history.LatestCommitRecordIndex
		state.HeadDigest = history.Head
		if state.lastClaimDigest = history.AmendmentDigest; state.lastClaimDigest == nil {
			state.lastClaimDigest = history.Attempts[len(history.Attempts)-1].ClaimDigest
		}
	}
	if pending := l.pendingByClaimID[claimID]; pending != nil {
		state.Attempts = append(state.Attempts, &wire.AttemptState{ClaimDigest: pending.claimDigest[:]})
	}
	if queue != nil {
		state.AdmittedCount += queue.length
		state.HeadDigest, state.lastClaimDigest = queue.last.HistoryHead, queue.last.claimDigest[:]
	}
	return state, nil
}

// ListHistory returns the record indexes of up to maxCount records of a history,
// from firstSequence. Sequences start at 1.
func (l *Ledger) ListHistory(originalID string, firstSequence uint64, maxCount int) ([]uint64, error) {
	history, err := l.readRow(originalID)
	firstSequence = max(firstSequence, 1)
	if err != nil || firstSequence > history.GetDecidedCount() || maxCount <= 0 {
		return nil, err
	}
	var indexes []uint64
	var decodeError error
	lower, upper := buildSequenceKey(originalID, firstSequence), buildSequenceKey(originalID, history.DecidedCount)
	err = l.store.Scan(lower, upper, func(_, value []byte) bool {
		var index uint64
		index, decodeError = decodeIndex(value)
		indexes = append(indexes, index)
		return decodeError == nil && len(indexes) < maxCount
	})
	if err != nil {
		return nil, err
	}
	if len(indexes) < maxCount {
		indexes = append(indexes, getNewestIndex(history))
	}
	return indexes, decodeError
}

// readHistoryEntry returns the record that has sequence in a history, which must exist.
func (l *Ledger) readHistoryEntry(originalID string, sequence uint64) (record.Entry, error) {
	if err := l.commitBatch(); err != nil {
		return record.Entry{}, err
	}
	indexes, err := l.ListHistory(originalID, sequence, 1)
	if err != nil {
		return record.Entry{}, err
	}
	return l.readEntry(indexes[0])
}
