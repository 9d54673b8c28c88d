package auditlog

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Reader reads the entries of the audit log, which only an erasure changes. It is safe for concurrent use,
// also while the audit log is written.
type Reader struct {
	store kv.Store
	// firstIndex is the number of entries that retention has deleted, or is about to.
	firstIndex *atomic.Uint64
	// mayHaveGaps is that of the rowstore.Store.
	mayHaveGaps *atomic.Bool
	// The caches may hold void entries, so ImportEntries purges them. Reads use them only if isCaching is set.
	blockCache  *openedBlockCache
	lateEntries *lateEntryCache
	isCaching   bool
}

// Head is the size of the log and the time of its last entry, as of one commit.
type Head struct {
	Size   uint64
	TimeMs int64
}

// WithBlockCache returns a Reader that keeps the last decoded blocks and locations of late votes in memory.
func (r Reader) WithBlockCache() Reader {
	r.isCaching = true
	return r
}

// ReadClaimTime returns the time, in Unix milliseconds, that retention compares with its horizon for a decided claim.
func (r Reader) ReadClaimTime(location *wire.ItemLocation) (int64, error) {
	// The time of an entry is stored in its successor. A vote or the closed tally follows every decided claim.
	successor, err := r.readStoredEntry(location.GetArchiveIndex() + 1)
	return successor.GetPreviousTimeMs(), err
}

// readStoredEntry returns the entry as it is stored, in which a shared block has no items.
func (r Reader) readStoredEntry(index uint64) (*wire.ArchiveEntry, error) {
	if index < r.firstIndex.Load() {
		return nil, ErrDropped
	}
	encoded, err := r.store.Get(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, index))
	if err != nil {
		return nil, err
	}
	if encoded == nil {
		return nil, fmt.Errorf("entry %d: %w", index, ErrNotStored)
	}
	entry := &wire.ArchiveEntry{}
	if err := entry.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode audit log entry %d: %w", index, err)
	}
	return entry, nil
}

// readEntry returns the entry as the hash chain covers it.
func (r Reader) readEntry(index uint64) (*wire.ArchiveEntry, error) {
	entry, err := r.readStoredEntry(index)
	if archived := entry.GetBlock(); archived.GetSharedBlockId() != nil {
		if err = r.restoreItems(archived); err != nil {
			// An erasure may have rewritten the entry, and deleted the shared block, during the read.
			if rewritten, readErr := r.readStoredEntry(index); readErr == nil && rewritten.GetBlock().GetSharedBlockId() == nil {
				return rewritten, nil
			}
		}
	}
	if err != nil && index < r.firstIndex.Load() {
		// Retention may have deleted the rows during the read.
		return nil, ErrDropped
	}
	if errors.Is(err, kv.ErrUnreadableValue) {
		return nil, fmt.Errorf("entry %d: %w, so %w", index, kv.ErrUnreadableValue, ErrNotStored)
	}
	return entry, err
}

// ReadTally returns the closed tally of the record at recordIndex.
func (r Reader) ReadTally(recordIndex uint64) (*wire.Tally, error) {
	value, err := r.store.Get(rowstore.BuildIndexKey(rowstore.PrefixTally, recordIndex))
	if err != nil {
		return nil, err
	}
	if value == nil {
		return nil, fmt.Errorf("tally of record %d: %w", recordIndex, ErrNotStored)
	}
	entryIndex, err := rowstore.DecodeIndex(value)
	if err != nil {
		return nil, err
	}
	entry, err := r.readEntry(entryIndex)
	if err == nil && entry.GetTally() == nil {
		err = fmt.Errorf("audit log entry %d is not a closed tally, so it is void and %w", entryIndex, ErrNotStored)
	}
	return entry.GetTally(), err
}

// ServeEntries returns about 1 MiB of the requested entries, newest first. It stops at an entry
// that the node lacks.
func (r Reader) ServeEntries(request *wire.ArchiveRequest) (*wire.ArchiveResponse, error) {
	response := &wire.ArchiveResponse{EndIndex: request.GetEndIndex()}
	byteCount := 0
	for end := request.GetEndIndex(); end > request.GetFirstIndex() && byteCount < maxResponseBytes; end-- {
		entry, err := r.readEntry(end - 1)
		if errors.Is(err, ErrNotStored) {
			response.FirstMissingIndex, err = r.findFirstMissingIndex(end - 1)
			return response, err
		} else if err != nil {
			return nil, err
		}
		encoded := encodeEntry(entry)
		response.Entries = append(response.Entries, encoded)
		byteCount += len(encoded)
	}
	return response, nil
}

// CheckOverturnRetention returns ErrDropped if the audit log entries up to the horizon prove that retention deletes the
// overturn at recordIndex. Unlike the time of a decision, its own proves nothing about the claims before it, which may keep it.
func (r Reader) CheckOverturnRetention(head Head, recordIndex uint64, horizonMs int64, hasPredecessorCounts bool) error {
	stored, err := r.ReadTally(recordIndex)
	if errors.Is(err, ErrNotStored) {
		// A node that has joined after the deletion has no row for the tally.
		return ErrDropped
	} else if err != nil {
		return err
	}
	claimIndex, isLaterClaimClosed := stored.ClaimLocation.GetArchiveIndex(), false
	for index := claimIndex + 1; index < head.Size; index++ {
		entry, err := r.readStoredEntry(index)
		if err != nil || entry.PreviousTimeMs >= horizonMs {
			return err
		}
		if isLaterClaimClosed || hasPredecessorCounts && index-entry.NeededPredecessorCount > claimIndex {
			return ErrDropped
		}
		isLaterClaimClosed = entry.GetTally().GetInput() != nil && entry.GetTally().ClaimLocation.GetArchiveIndex() >= claimIndex
	}
	if head.TimeMs < horizonMs && (isLaterClaimClosed || hasPredecessorCounts) {
		return ErrDropped
	}
	return nil
}
