package claimindex

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ErrStaleReader means that a snapshot has replaced stored rows that a Reader needs. A later Reader answers the query.
var ErrStaleReader = errors.New("the view is older than the ledger's last snapshot")

// Reader reads the index as of one log size. It is safe for concurrent use, also while the Index changes.
type Reader struct {
	store       kv.Store
	log         recordlog.Reader
	expansions  *expansionCache
	logSize     uint64
	queue       reviewQueueReader
	openCommits rowOverlay
	// The stored rows belong to this Reader while currentRowVersion equals rowVersion.
	rowVersion        uint64
	currentRowVersion *atomic.Uint64
}

// GetReader takes constant time. logSize is the number of records that the index covers.
func (x *Index) GetReader(logSize uint64) Reader {
	return Reader{
		store: x.rows.Store, log: x.log, expansions: x.expansions, logSize: logSize, queue: reviewQueueReader{x.rows.Store, x.reviewQueueJournal, slices.Clone(x.rows.Manifest.QueueLengths)},
		openCommits: x.openCommits.cloneOverlay(), rowVersion: x.rowVersion.Load(), currentRowVersion: &x.rowVersion,
	}
}

// checkRowVersion must follow the reads of stored rows.
func (r Reader) checkRowVersion() error {
	if r.currentRowVersion.Load() != r.rowVersion {
		return ErrStaleReader
	}
	return nil
}

// ReadStoredRow returns the row of claimID as of the last CommitChanges, or nil. The caller must not modify it.
func (r Reader) ReadStoredRow(claimID string) (*wire.ClaimRow, error) {
	row, err := readStoredRow(r.store, r.log, r.expansions, claimID)
	return row, cmp.Or(err, r.checkRowVersion())
}

// ListHistory is Index.ListHistory for the row history, which may be nil.
func (r Reader) ListHistory(originalID string, history *wire.ClaimRow, firstSequence uint64, maxCount int) ([]uint64, error) {
	return listHistoryRecords(r.store, originalID, history, firstSequence, maxCount)
}

// ReadOpenCommit returns nil unless the decision at recordIndex is an open commit.
func (r Reader) ReadOpenCommit(recordIndex uint64) (*wire.OpenCommitRow, error) {
	row, err := readOpenCommit(r.openCommits, recordIndex)
	return row, cmp.Or(err, r.checkRowVersion())
}
