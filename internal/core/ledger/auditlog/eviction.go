package auditlog

import (
	"bytes"
	"errors"
	"time"

	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxEvictedTallyRows bounds the scan of one eviction. The next one continues it.
const maxEvictedTallyRows = 1 << 18

// FindFirstStoredTime returns a time in Unix milliseconds before which no record has its claim on the node, or 0 if the node
// stores the start of the log. isAfterGap means that it is still fetching earlier entries.
func (r Reader) FindFirstStoredTime(head Head) (timeMs int64, isAfterGap bool, err error) {
	firstIndex := r.firstIndex.Load()
	gap, err := r.FindLeadingGap()
	switch firstIndex = max(firstIndex, gap.GetEndIndex()); {
	case err != nil || firstIndex == 0:
		return 0, false, err
	case firstIndex >= head.Size:
		return head.TimeMs, gap != nil, nil
	}
	first, err := r.readStoredEntry(firstIndex)
	if errors.Is(err, ErrDropped) {
		return r.FindFirstStoredTime(head)
	}
	return first.GetPreviousTimeMs(), gap != nil, err
}

// CheckStored returns the error that a read of an intact entry at index would return, without that read.
func (r Reader) CheckStored(index uint64) error {
	var err error
	if r.mayHaveGaps.Load() {
		var stored *Log
		if stored, err = openReadOnly(r.store); err == nil && stored.findGap(index) != nil {
			err = ErrNotStored
		}
	}
	if index < r.firstIndex.Load() {
		return ErrDropped
	}
	return err
}

// MarkSnapshot must follow each snapshot. A replay from it writes the later entries again, so EvictEntries keeps them.
func (l *Log) MarkSnapshot() { l.snapshotSize = l.state.ArchiveSize }

// EvictRecords is EvictEntries for the tallies and late votes of the first recordCount records.
func (l *Log) EvictRecords(recordCount uint64) error {
	if recordCount == 0 || recordCount > l.log.GetSize() {
		return nil
	}
	if located := &l.verifiedRecords; located.recordCount != recordCount || located.snapshotSize != l.snapshotSize {
		last, err := l.log.ReadEntry(recordCount - 1)
		if err != nil {
			return err
		}
		// No entry precedes the record that it belongs to, so those before the time of last belong to earlier records.
		entryIndex, err := l.searchEntryTime(last.GetTime().UnixMilli())
		if err != nil {
			return ignoreUnreadableEntry(err)
		}
		located.recordCount, located.snapshotSize, located.entryIndex = recordCount, l.snapshotSize, entryIndex
	}
	return l.EvictEntries(l.verifiedRecords.entryIndex)
}

// EvictEntries gives up the shards and, up to timing.MaxSegmentLead earlier, the entries that only the tallies before entry verifiedIndex need.
// An honest node must have found the final audit bundles of those tallies in the archive.
// It does nothing while the entries at the boundary are missing.
func (l *Log) EvictEntries(verifiedIndex uint64) error {
	verifiedIndex = min(verifiedIndex, l.snapshotSize)
	if verifiedIndex == l.appliedVerifiedIndex || verifiedIndex <= l.rows.Manifest.FirstRetainedIndex {
		return nil
	}
	last, err := l.readStoredEntry(verifiedIndex - 1)
	// Entries from before rules version 4 do not count their predecessors.
	endIndex := verifiedIndex - 1 - last.GetNeededPredecessorCount()
	if err != nil || last.NeededPredecessorCount == 0 || endIndex <= l.rows.Manifest.FirstRetainedIndex {
		return ignoreUnreadableEntry(ignoreDropped(err))
	}
	firstKept, err := l.readStoredEntry(endIndex)
	if err != nil {
		return ignoreUnreadableEntry(ignoreDropped(err))
	}
	// The shards from evictedTimeMs on remain, and an erasure finds them only through their tallies and votes.
	evictedTimeMs := firstKept.PreviousTimeMs
	locatingIndex, neededCount, err := l.findFirstEntryFrom(evictedTimeMs - timing.MaxSegmentLead.Milliseconds() - 1)
	if err != nil {
		return ignoreUnreadableEntry(err)
	}
	if endIndex = min(endIndex, locatingIndex-neededCount); endIndex > l.rows.Manifest.FirstRetainedIndex {
		if err := l.deleteTallyRows(endIndex); err != nil {
			return err
		}
		l.dropArchivePrefix(endIndex)
	}
	l.rows.Manifest.EvictedTimeMs, l.appliedVerifiedIndex = max(l.rows.Manifest.EvictedTimeMs, evictedTimeMs), verifiedIndex
	return l.rows.CommitWithManifest()
}

// AbandonGap ends the back-fill of the gap that ends at endIndex, if no stored entry precedes that gap.
func (l *Log) AbandonGap(endIndex uint64) error {
	if gap := l.findGap(l.rows.Manifest.FirstRetainedIndex); gap == nil || gap.EndIndex != endIndex {
		return nil
	}
	l.dropArchivePrefix(endIndex)
	return l.rows.CommitWithManifest()
}

// FindLeadingGap returns the gap that no stored entry precedes, or nil.
func (r Reader) FindLeadingGap() (*wire.ArchiveGap, error) {
	stored, err := openReadOnly(r.store)
	if err != nil {
		return nil, err
	}
	return stored.findGap(stored.rows.Manifest.FirstRetainedIndex), nil
}

func ignoreDropped(err error) error {
	if errors.Is(err, ErrDropped) {
		return nil
	}
	return err
}

// deleteTallyRows deletes the first tally rows, up to one that names an entry from endIndex on.
func (l *Log) deleteTallyRows(endIndex uint64) error {
	var lastKey []byte
	rowCount := 0
	err := l.rows.Scan([]byte{rowstore.PrefixTally}, []byte{rowstore.PrefixTally + 1}, func(key, value []byte) bool {
		if entryIndex, err := rowstore.DecodeIndex(value); err != nil || entryIndex >= endIndex {
			return false
		}
		lastKey, rowCount = bytes.Clone(key), rowCount+1
		return rowCount < maxEvictedTallyRows
	})
	if lastKey != nil {
		l.rows.GetBatch().DeleteRange([]byte{rowstore.PrefixTally}, append(lastKey, 0))
	}
	return err
}

// GetEvictedTime returns a time that is not after the admission of any claim whose entries the node still needs.
// It is zero before the first eviction.
func (l *Log) GetEvictedTime() time.Time {
	if l.rows.Manifest.EvictedTimeMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(l.rows.Manifest.EvictedTimeMs)
}
