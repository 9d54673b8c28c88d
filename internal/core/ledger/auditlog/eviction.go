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

// ClosedTally locates the entry that closes the tally of a record.
type ClosedTally struct{ EntryIndex, RecordIndex uint64 }

// TallyPage lists the closed tallies in consecutive entries.
type TallyPage struct {
	Tallies []ClosedTally
	// EndIndex follows the last entry of the page.
	EndIndex uint64
	// Gap, unless it is nil, holds the entries from EndIndex, which the node lacks.
	Gap *wire.ArchiveGap
}

// ListClosedTallies returns up to maxCount tallies from the entries in [firstIndex, endIndex) that are older than maxTime.
// It omits those whose claims are deleted.
func (r Reader) ListClosedTallies(firstIndex, endIndex uint64, maxTime time.Time, maxCount int) (page TallyPage, err error) {
	for page.EndIndex = max(firstIndex, r.firstIndex.Load()); page.EndIndex < endIndex && len(page.Tallies) < maxCount; page.EndIndex++ {
		entry, err := r.readStoredEntry(page.EndIndex)
		switch {
		case errors.Is(err, ErrDropped):
			page.EndIndex = r.firstIndex.Load() - 1
		case errors.Is(err, ErrNotStored):
			stored, err := openReadOnly(r.store)
			if err == nil {
				page.Gap = stored.findGap(page.EndIndex)
			}
			return page, err
		case err != nil || entry.PreviousTimeMs >= maxTime.UnixMilli():
			return page, err
		case entry.GetTally() != nil && entry.GetTally().ClaimLocation.GetArchiveIndex() >= r.firstIndex.Load():
			page.Tallies = append(page.Tallies, ClosedTally{page.EndIndex, entry.GetTally().GetRecordIndex()})
		}
	}
	return page, nil
}

// CheckStored returns the error that a read of an intact entry at index would return, without that read.
func (r Reader) CheckStored(index uint64) error {
	stored, err := openReadOnly(r.store)
	switch {
	case index < r.firstIndex.Load():
		return ErrDropped
	case err == nil && stored.findGap(index) != nil:
		return ErrNotStored
	}
	return err
}

// MarkSnapshot must follow each snapshot. A replay from it writes the later entries again, so EvictEntries keeps them.
func (l *Log) MarkSnapshot() { l.snapshotSize = l.state.ArchiveSize }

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
