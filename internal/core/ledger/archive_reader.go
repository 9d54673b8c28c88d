package ledger

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// archiveReader reads the entries of the archive, which never change. It is safe for concurrent use,
// also while the archive is written.
type archiveReader struct {
	entryStore kv.Store
	// firstIndex is the number of entries that retention has deleted, or is about to.
	firstIndex *atomic.Uint64
}

// readStoredEntry returns the entry as it is stored, in which a shared block has no items.
func (r archiveReader) readStoredEntry(index uint64) (*wire.ArchiveEntry, error) {
	if index < r.firstIndex.Load() {
		return nil, ErrDropped
	}
	encoded, err := r.entryStore.Get(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, index))
	if err != nil {
		return nil, err
	}
	if encoded == nil {
		return nil, fmt.Errorf("entry %d: %w", index, ErrNotArchived)
	}
	entry := &wire.ArchiveEntry{}
	if err := entry.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode archive entry %d: %w", index, err)
	}
	return entry, nil
}

// readArchiveEntry returns the entry as the hash chain covers it.
func (r archiveReader) readArchiveEntry(index uint64) (*wire.ArchiveEntry, error) {
	entry, err := r.readStoredEntry(index)
	if archived := entry.GetBlock(); archived.GetSharedBlockId() != nil {
		err = r.restoreItems(archived)
	}
	if err != nil && index < r.firstIndex.Load() {
		// Retention may have deleted the rows during the read.
		return nil, ErrDropped
	}
	if errors.Is(err, kv.ErrUnreadableValue) {
		return nil, fmt.Errorf("entry %d: %w, so %w", index, kv.ErrUnreadableValue, ErrNotArchived)
	}
	return entry, err
}

// readArchivedTally returns the closed tally of the record at recordIndex.
func (r archiveReader) readArchivedTally(recordIndex uint64) (*wire.Tally, error) {
	value, err := r.entryStore.Get(rowstore.BuildIndexKey(rowstore.PrefixTally, recordIndex))
	if err != nil {
		return nil, err
	}
	if value == nil {
		return nil, fmt.Errorf("tally of record %d: %w", recordIndex, ErrNotArchived)
	}
	archiveIndex, err := rowstore.DecodeIndex(value)
	if err != nil {
		return nil, err
	}
	entry, err := r.readArchiveEntry(archiveIndex)
	if err == nil && entry.GetTally() == nil {
		err = fmt.Errorf("archive entry %d is not a closed tally, so it is void and %w", archiveIndex, ErrNotArchived)
	}
	return entry.GetTally(), err
}

// ServeArchive returns about 1 MiB of the requested entries, newest first. It stops at an entry
// that the node lacks.
func (r archiveReader) ServeArchive(request *wire.ArchiveRequest) (*wire.ArchiveResponse, error) {
	response := &wire.ArchiveResponse{EndIndex: request.GetEndIndex()}
	byteCount := 0
	for end := request.GetEndIndex(); end > request.GetFirstIndex() && byteCount < maxResponseBytes; end-- {
		entry, err := r.readArchiveEntry(end - 1)
		if errors.Is(err, ErrNotArchived) {
			response.FirstMissingIndex, err = r.findFirstMissingIndex(end - 1)
			return response, err
		} else if err != nil {
			return nil, err
		}
		encoded := wire.Encode(entry)
		response.Entries = append(response.Entries, encoded)
		byteCount += len(encoded)
	}
	return response, nil
}
