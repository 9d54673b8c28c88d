package histories

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// Reader reads the histories for one commit.
type Reader struct {
	state   *replicated.State
	tallies *tally.Set
	rows    *rowstore.Store
	log     *recordlog.Log
	index   *claimindex.Index

	// chargedPacks holds the numbers of the packs for which ChargePackRead has recently charged.
	chargedPacks map[uint64]bool
}

// NewReader returns a Reader that works on the given parts of a ledger.
func NewReader(
	state *replicated.State, tallies *tally.Set, rows *rowstore.Store, log *recordlog.Log, index *claimindex.Index,
) *Reader {
	return &Reader{
		state: state, tallies: tallies, rows: rows, log: log, index: index,
	}
}

// ClaimState adds what only admission needs to the result of Lookup.
type ClaimState struct {
	*wire.ClaimState
	// Row belongs to the claim ID and history to its original. Each is nil before its first record.
	Row, History *wire.ClaimRow
	// LastClaimDigest belongs to the history's last admitted submission.
	LastClaimDigest []byte
}

// ReadClaimState returns the state of claimID, including its pending attempts.
func (r *Reader) ReadClaimState(claimID string) (ClaimState, error) {
	return r.ReadClaimStateWithHint(claimID, false)
}

// ReadClaimStateWithHint skips the store if the caller knows that it has no row of the history.
func (r *Reader) ReadClaimStateWithHint(claimID string, isHistoryUnstored bool) (state ClaimState, err error) {
	originalID := claim.GetOriginalID(claimID)
	queue := r.tallies.FindPendingHistory(originalID)
	var history *wire.ClaimRow
	if isHistoryUnstored {
		history = r.index.GetChangedRow(originalID)
	} else if queue == nil || !queue.First.IsFirstInHistory {
		if history, err = r.index.ReadRow(originalID); err != nil {
			return ClaimState{}, err
		}
	}
	row := history
	if history != nil && claimID != originalID {
		if row, err = r.index.ReadRow(claimID); err != nil {
			return ClaimState{}, err
		}
	}
	return BuildClaimState(row, history, r.tallies.GetPendingDigest(claimID), queue.GetSummary()), nil
}

// BuildClaimState combines the rows of a claim ID and its original, which may be nil, with their pending attempts.
func BuildClaimState(row, history *wire.ClaimRow, pendingDigest []byte, queue tally.PendingSummary) ClaimState {
	state := ClaimState{ClaimState: &wire.ClaimState{}, Row: row, History: history}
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
		if state.LastClaimDigest = history.AmendmentDigest; state.LastClaimDigest == nil {
			state.LastClaimDigest = history.Attempts[len(history.Attempts)-1].ClaimDigest
		}
	}
	if pendingDigest != nil {
		state.Attempts = append(state.Attempts, &wire.AttemptState{ClaimDigest: pendingDigest})
	}
	if queue.Length > 0 {
		state.AdmittedCount += queue.Length
		state.HeadDigest, state.LastClaimDigest = queue.Head, queue.LastClaimDigest
	}
	return state
}

// ReadHistoryEntry returns the record that has sequence in a history, which must exist.
func (r *Reader) ReadHistoryEntry(originalID string, sequence uint64) (record.Entry, error) {
	if err := r.rows.CommitBatch(); err != nil {
		return record.Entry{}, err
	}
	indexes, err := r.index.ListHistory(originalID, sequence, 1)
	if err != nil {
		return record.Entry{}, err
	}
	return r.log.ReadEntry(indexes[0])
}
