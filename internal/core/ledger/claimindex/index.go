package claimindex

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// Index derives rows from records, and buffers them until CommitChanges. It is not safe for concurrent use.
type Index struct {
	rows *rowstore.Store
	log  recordlog.Reader
	// shortRows holds the elements of changedRows that have a short form. An edit replaces a row by a copy, which has none.
	shortRows map[*wire.ClaimRow]bool
	// expansions serves only the Readers.
	expansions *expansionCache
	// changedRows holds the claim rows that have changed since the last CommitChanges.
	changedRows        map[string]*wire.ClaimRow
	reviewQueueJournal reviewQueueJournal
	// openCommits holds the rows of the open commits and aborts, of their deadlines and of the waiting payouts, and openCommitTotals sums them.
	openCommits      rowOverlay
	openCommitTotals *wire.OpenCommitTotals
	changedCommits   []uint64
	// erasures holds the erasures since the last CommitChanges.
	erasures    []Erasure
	onRowChange func(claimID string)
	// rowVersion rises before each change of the stored rows.
	rowVersion atomic.Uint64
}

// Open returns the index whose stored rows cover the records of log. It calls onRowChange for each claim row that it changes.
func Open(rows *rowstore.Store, log recordlog.Reader, replicaCount int, onRowChange func(claimID string)) *Index {
	rows.Manifest.QueueLengths = append(rows.Manifest.QueueLengths, make([]uint64, len(reviewQueueCauses))...)[:len(reviewQueueCauses)]
	return &Index{
		log: log, shortRows: map[*wire.ClaimRow]bool{}, expansions: newExpansionCache(),
		rows: rows, changedRows: map[string]*wire.ClaimRow{}, reviewQueueJournal: reviewQueueJournal{firstRecordIndex: log.GetLogSize()}, onRowChange: onRowChange,
		openCommits: newRowOverlay(rows.Store), openCommitTotals: cmp.Or(proto.CloneOf(rows.Manifest.OpenCommitTotals), newOpenCommitTotals(replicaCount)),
	}
}

// DeleteAllRows empties the index as of the next CommitChanges.
func (x *Index) DeleteAllRows() {
	for _, prefix := range []byte{rowstore.PrefixClaim, rowstore.PrefixSequence, rowstore.PrefixReviewQueue, rowstore.PrefixOpenCommit, rowstore.PrefixDeadline, rowstore.PrefixWaitingPayout} {
		x.rows.GetBatch().DeleteRange([]byte{prefix}, []byte{prefix + 1})
	}
	clear(x.changedRows)
	clear(x.rows.Manifest.QueueLengths)
	x.reviewQueueJournal, x.openCommits, x.openCommitTotals = reviewQueueJournal{}, newRowOverlay(x.rows.Store), newOpenCommitTotals(len(x.openCommitTotals.Held))
}

// GetChangedRow returns the row of claimID if it differs from the stored one, and otherwise nil.
func (x *Index) GetChangedRow(claimID string) *wire.ClaimRow { return x.changedRows[claimID] }

// ListChangedClaimIDs returns, in no order, the IDs for which GetChangedRow has a row.
func (x *Index) ListChangedClaimIDs() []string { return slices.Collect(maps.Keys(x.changedRows)) }

// IndexHistoryRecord applies a decision, a resolution, a late dissent or a finalization.
func (x *Index) IndexHistoryRecord(entry record.Entry, recordIndex uint64) error {
	claimID, sequence, _ := entry.GetHistoryPosition()
	originalID := claim.GetOriginalID(claimID)
	history, err := x.editRow(originalID, sequence == 1)
	if err != nil {
		return err
	}
	if hasShortRow(entry) {
		x.shortRows[history] = true
	}
	if entry.LateDissent != nil {
		claimID = entry.LateDissent.ContestedClaimID
	}
	row := history
	if claimID != originalID {
		if row, err = x.editRow(claimID, entry.Decision != nil && entry.Decision.Attempt == 1); err != nil {
			return err
		}
	}
	if err := x.indexOpenCommits(entry, recordIndex, row, history); err != nil {
		return err
	}
	// A record gets its sequence row only once it is not the newest, so that a history of one
	// decision costs one row.
	if history.DecidedCount > 0 {
		x.rows.GetBatch().Put(rowstore.BuildSequenceKey(originalID, history.DecidedCount), rowstore.EncodeIndex(GetNewestIndex(history)))
		x.reviewQueueJournal.addChange(history.QueueCause, GetNewestIndex(history), recordIndex)
	}
	history.DecidedCount++
	history.QueueCause = entry.GetQueueCause()
	x.reviewQueueJournal.addChange(history.QueueCause, recordIndex, recordIndex)
	if cents, isSet := entry.GetAwardedCents(); isSet {
		history.AwardedCents = cents
	}
	// These two kinds leave the head, because pending attempts of the history have already extended it.
	if finalized := entry.Finalization; finalized != nil {
		row.FinalizationRecordIndex, history.LatestFinalizationRecordIndex = new(recordIndex), new(recordIndex)
		if finalized.Hold == "" {
			history.LatestCommitRecordIndex = new(recordIndex)
		}
		return nil
	} else if entry.LateDissent != nil {
		row.LateDissentRecordIndex, history.LatestLateDissentRecordIndex = new(recordIndex), new(recordIndex)
		return nil
	}
	var claimDigest claim.Digest
	if decided := entry.Decision; decided != nil {
		claimDigest = decided.ClaimDigest
		row.Attempts = append(row.Attempts, &wire.DecidedAttempt{ClaimDigest: bytes.Clone(claimDigest[:]), RecordIndex: recordIndex})
		if decided.IsDisagreement() {
			row.DisagreementCount++
		}
		history.LatestRecordIndex = recordIndex
		if row.Committed = decided.IsCommit(); row.Committed && decided.Hold == "" {
			history.LatestCommitRecordIndex = new(recordIndex)
		}
	} else {
		claimDigest = entry.Resolution.ClaimDigest
		row.ResolutionRecordIndex, history.LatestResolutionRecordIndex = new(recordIndex), new(recordIndex)
	}
	if claimID != originalID {
		history.AmendmentDigest = bytes.Clone(claimDigest[:])
	}
	head := signing.AdvanceHistoryHead(history.Head, claimDigest)
	history.Head = head[:]
	return nil
}

// IndexBlindReview marks the commit of claimID as reviewed.
func (x *Index) IndexBlindReview(claimID string, recordIndex uint64) error {
	row, err := x.editRow(claimID, false)
	if err == nil {
		row.ReviewRecordIndex = new(recordIndex)
	}
	return err
}

// GetNewestIndex returns the index of the history's newest record.
func GetNewestIndex(history *wire.ClaimRow) uint64 {
	return max(history.LatestRecordIndex, history.GetLatestResolutionRecordIndex(), history.GetLatestLateDissentRecordIndex(), history.GetLatestFinalizationRecordIndex())
}

// ReadRow returns nil if claimID has no record. The row of an overturn has a resolution and no attempt.
func (x *Index) ReadRow(claimID string) (*wire.ClaimRow, error) {
	if row := x.changedRows[claimID]; row != nil {
		return row, nil
	}
	return readStoredRow(x.rows.Store, x.log, nil, claimID)
}

// editRow returns the row of claimID, and schedules it to be written with the next snapshot. The
// caller sets isAbsent to skip the read when it knows that there is no row.
func (x *Index) editRow(claimID string, isAbsent bool) (row *wire.ClaimRow, err error) {
	if !isAbsent {
		if row, err = x.ReadRow(claimID); err != nil {
			return nil, err
		}
	}
	// A view may hold the previous row.
	row = cmp.Or(proto.CloneOf(row), &wire.ClaimRow{})
	x.onRowChange(claimID)
	x.changedRows[claimID] = row
	return row, nil
}

// CommitChanges stores the changed rows together with the manifest, which must name the
// current log size.
func (x *Index) CommitChanges() error {
	for _, claimID := range slices.Sorted(maps.Keys(x.changedRows)) {
		x.rows.GetBatch().Put(rowstore.BuildNameKey(rowstore.PrefixClaim, claimID), x.encodeRow(x.changedRows[claimID]))
	}
	clear(x.shortRows)
	clear(x.changedRows)
	x.writeQueueChanges()
	x.writeErasures()
	x.openCommits.flushChanges(x.rows.GetBatch())
	x.rows.Manifest.OpenCommitTotals, x.changedCommits = proto.CloneOf(x.openCommitTotals), nil
	x.rowVersion.Add(1)
	return x.rows.CommitWithManifest()
}

// listHistoryRecords is ListHistory for the row history, which may be nil.
func listHistoryRecords(store kv.Store, originalID string, history *wire.ClaimRow, firstSequence uint64, maxCount int) ([]uint64, error) {
	firstSequence = max(firstSequence, 1)
	if firstSequence > history.GetDecidedCount() || maxCount <= 0 {
		return nil, nil
	}
	var indexes []uint64
	var decodeError error
	lower, upper := rowstore.BuildSequenceKey(originalID, firstSequence), rowstore.BuildSequenceKey(originalID, history.DecidedCount)
	err := store.Scan(lower, upper, func(_, value []byte) bool {
		var index uint64
		index, decodeError = rowstore.DecodeIndex(value)
		indexes = append(indexes, index)
		return decodeError == nil && len(indexes) < maxCount
	})
	if err != nil {
		return nil, err
	}
	if len(indexes) < maxCount {
		indexes = append(indexes, GetNewestIndex(history))
	}
	return indexes, decodeError
}

// ListHistory returns the record indexes of up to maxCount records of a history, from firstSequence.
func (x *Index) ListHistory(originalID string, firstSequence uint64, maxCount int) ([]uint64, error) {
	history, err := x.ReadRow(originalID)
	if err != nil {
		return nil, err
	}
	return listHistoryRecords(x.rows.Store, originalID, history, firstSequence, maxCount)
}

// HasStoredRow ignores the buffered changes. It is safe for concurrent use.
func (x *Index) HasStoredRow(claimID string) (bool, error) {
	row, err := x.rows.Get(rowstore.BuildNameKey(rowstore.PrefixClaim, claimID))
	return row != nil, err
}
