package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/signing"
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
	state, _, err := l.readClaimState(claimID)
	return state, err
}

// readClaimState also returns the claim digest of the history's last admitted submission.
func (l *Ledger) readClaimState(claimID string) (state *wire.ClaimState, lastClaimDigest []byte, err error) {
	originalID := claim.GetOriginalID(claimID)
	queue := l.pendingHistories[originalID]
	var history *wire.ClaimRow
	if queue == nil || !queue.first.isFirstInHistory {
		if history, err = l.readRow(originalID); err != nil {
			return nil, nil, err
		}
	}
	row := history
	if history != nil && claimID != originalID {
		if row, err = l.readRow(claimID); err != nil {
			return nil, nil, err
		}
	}
	state = &wire.ClaimState{}
	for index, attempt := range row.GetAttempts() {
		state.Attempts = append(state.Attempts, &wire.AttemptState{
			ClaimDigest: attempt.ClaimDigest,
			RecordIndex: new(attempt.RecordIndex),
			Committed:   row.Committed && index == len(row.Attempts)-1,
		})
	}
	if history != nil {
		state.AdmittedCount, state.DecidedCount = history.DecidedCount, history.DecidedCount
		state.LatestRecordIndex = new(history.LatestRecordIndex)
		state.LatestCommitRecordIndex = history.LatestCommitRecordIndex
		state.HeadDigest = history.Head
		if lastClaimDigest = history.AmendmentDigest; lastClaimDigest == nil {
			lastClaimDigest = history.Attempts[len(history.Attempts)-1].ClaimDigest
		}
	}
	if pending := l.pendingByClaimID[claimID]; pending != nil {
		state.Attempts = append(state.Attempts, &wire.AttemptState{ClaimDigest: pending.claimDigest[:]})
	}
	if queue != nil {
		state.AdmittedCount += queue.length
		state.HeadDigest, lastClaimDigest = queue.last.HistoryHead, queue.last.claimDigest[:]
	}
	return state, lastClaimDigest, nil
}

// ListHistory returns the record indexes of up to maxCount decisions of a history, from
// firstSequence. Sequences start at 1.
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
		indexes = append(indexes, history.LatestRecordIndex)
	}
	return indexes, decodeError
}

// readRow returns nil if claimID has no decision.
func (l *Ledger) readRow(claimID string) (*wire.ClaimRow, error) {
	if row := l.changedRows[claimID]; row != nil {
		return row, nil
	}
	value, err := l.readStoredRow(claimID)
	if err != nil || value == nil {
		return nil, err
	}
	row := &wire.ClaimRow{}
	if err := row.UnmarshalVTUnsafe(value); err != nil || len(row.Attempts) == 0 {
		return nil, fmt.Errorf("the stored row of claim %q is corrupt", claimID)
	}
	return row, nil
}

// editRow returns the row of claimID, and schedules it to be written with the next snapshot. The
// caller sets isAbsent to skip the read when it knows that there is no row.
func (l *Ledger) editRow(claimID string, isAbsent bool) (row *wire.ClaimRow, err error) {
	if !isAbsent {
		if row, err = l.readRow(claimID); err != nil {
			return nil, err
		}
	}
	if row == nil {
		row = &wire.ClaimRow{}
	}
	l.changedRows[claimID] = row
	return row, nil
}

// appendDecision completes the decision of open, which is the first pending tally of its history,
// appends it to the log and returns its index.
func (l *Ledger) appendDecision(open *tally, decided *claim.Decision) (uint64, error) {
	history, err := l.editRow(open.getOriginalID(), open.isFirstInHistory)
	if err != nil {
		return 0, err
	}
	decided.Sequence, decided.Terms = history.DecidedCount+1, open.facts.GetSummary()
	recordIndex := l.appendRecord(record.Entry{Kind: record.KindDecision, Decision: decided})
	return recordIndex, l.indexDecision(history, decided, recordIndex)
}

// indexDecision adds the decision at recordIndex to history, the row from editRow of its
// original claim ID.
func (l *Ledger) indexDecision(history *wire.ClaimRow, decided *claim.Decision, recordIndex uint64) error {
	originalID := claim.GetOriginalID(decided.ClaimID)
	claimDigest := bytes.Clone(decided.ClaimDigest[:])
	row := history
	if decided.ClaimID != originalID {
		var err error
		if row, err = l.editRow(decided.ClaimID, decided.Attempt == 1); err != nil {
			return err
		}
		history.AmendmentDigest = claimDigest
	}
	row.Attempts = append(row.Attempts, &wire.DecidedAttempt{ClaimDigest: claimDigest, RecordIndex: recordIndex})
	row.Committed = decided.IsCommit()
	// A decision gets its sequence row only once it is not the latest, so that a history of one
	// decision costs one row.
	if history.DecidedCount > 0 {
		l.getBatch().Put(buildSequenceKey(originalID, history.DecidedCount), encodeIndex(history.LatestRecordIndex))
	}
	head := signing.AdvanceHistoryHead(history.Head, decided.ClaimDigest)
	history.Head = head[:]
	history.DecidedCount++
	history.LatestRecordIndex = recordIndex
	if row.Committed {
		history.LatestCommitRecordIndex = new(recordIndex)
	}
	return nil
}

// commitChangedRows stores the changed rows together with the manifest, which must name the
// current log size.
func (l *Ledger) commitChangedRows() error {
	claimIDs := slices.Sorted(maps.Keys(l.changedRows))
	values := make([][]byte, len(claimIDs))
	for index, claimID := range claimIDs {
		values[index] = wire.Encode(l.changedRows[claimID])
		l.getBatch().Put(buildNameKey(prefixClaim, claimID), values[index])
	}
	clear(l.changedRows)
	defer l.rowCache.updateRows(claimIDs, values)
	return l.commitWithManifest()
}
