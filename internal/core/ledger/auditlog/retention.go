package auditlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ErrDropped means that the data is older than the retention horizon. It wraps ErrNotStored.
var ErrDropped = fmt.Errorf("the claim was submitted before the retention horizon, so %w", ErrNotStored)

// ApplyRetention deletes the audit log entries before the horizon, once the oldest retained snapshot
// has that horizon. No replay and no peer that catches up from blocks can then need them.
func (l *Log) ApplyRetention(oldestSnapshotCommitIndex uint64) error {
	first := l.rows.Manifest.FirstRetainedIndex
	if l.state.RetentionHorizonMs == 0 || oldestSnapshotCommitIndex < l.state.RetentionCommitIndex || first >= l.state.ArchiveSize {
		return nil
	}
	end, err := l.findRetentionIndex()
	if err != nil || end <= first {
		return err
	}
	l.dropArchivePrefix(end)
	return l.rows.CommitWithManifest()
}

// skipExpiredEntries ends a back-fill where the peers have deleted the entries, or will, but not above maxIndex.
// An imported entry alone does not prove that index: one from before rules version 4 names no open claims.
func (l *Log) skipExpiredEntries(maxIndex uint64) error {
	if err := l.rows.CommitBatch(); err != nil {
		return err
	}
	end, err := l.findRetentionIndex()
	if end = min(end, maxIndex); end > l.rows.Manifest.FirstRetainedIndex {
		l.dropArchivePrefix(end)
	}
	return err
}

// SkipDeletedEntries ends a back-fill at endIndex, below which an honest peer must have deleted the entries. Earlier
// releases kept fewer than findRetentionIndex does. It does nothing unless the times of those entries precede the horizon.
func (l *Log) SkipDeletedEntries(endIndex uint64) error {
	if gap := l.findGap(endIndex - 1); gap == nil || gap.EndIndex != endIndex {
		return nil
	}
	end, neededCount, err := l.findFirstEntryFrom(l.state.RetentionHorizonMs)
	if err != nil || endIndex > l.findFirstOpenIndex(end-neededCount) {
		return ignoreUnreadableEntry(err)
	}
	l.dropArchivePrefix(endIndex)
	return l.rows.CommitWithManifest()
}

func ignoreUnreadableEntry(err error) error {
	if errors.Is(err, kv.ErrUnreadableValue) || errors.Is(err, ErrNotStored) {
		return nil
	}
	return err
}

// findRetentionIndex returns the first entry that the horizon retains, or 0 if the stored entries allow no deletion.
func (l *Log) findRetentionIndex() (uint64, error) {
	index, err := l.findFirstNeededIndex()
	if err == nil {
		index, err = l.findFirstWaitingIndex(index)
	}
	if err != nil {
		return 0, ignoreUnreadableEntry(err)
	}
	return index, nil
}

// findFirstNeededIndex keeps each claim that was open at the horizon and follows all claims that were decided before it.
// The certified time lags, so it may have been sent after the horizon. It returns 0 if it cannot tell yet.
func (l *Log) findFirstNeededIndex() (uint64, error) {
	end, neededCount, err := l.findFirstEntryFrom(l.state.RetentionHorizonMs)
	minIndex, openIndex := max(end-neededCount, l.rows.Manifest.FirstRetainedIndex), l.findFirstOpenIndex(end)
	if err != nil || end == l.rows.Manifest.FirstRetainedIndex || openIndex < minIndex {
		return 0, err
	}
	if cached := l.cachedRetention; cached.horizonMs == l.state.RetentionHorizonMs && cached.index == l.rows.Manifest.FirstRetainedIndex {
		return cached.index, nil
	}
	if openIndex < end {
		return minIndex, nil
	}
	recordCount, err := l.log.GetReader().CountRecordsBefore(l.state.RetentionHorizonMs)
	if err != nil {
		return 0, err
	}
	if neededCount == 0 {
		if hasCounts, err := l.hasPredecessorCounts(recordCount); hasCounts || err != nil {
			return end, err
		}
		// Any claim may have been open. Those of format 1 have no time, and every horizon drops them.
		if minIndex, err = l.searchEntryTime(1); err != nil {
			return 0, err
		}
	}
	index, err := l.findDecidedSize(minIndex, recordCount)
	// Only a tally that an accepted loss has voided can name an index above end.
	if index = min(index, end); err == nil && len(l.rows.Manifest.Gaps) == 0 {
		l.cachedRetention.horizonMs, l.cachedRetention.index = l.state.RetentionHorizonMs, index
	}
	return index, err
}

// findFirstOpenIndex returns the lowest audit log index with an open claim or overturn, or end if that is lower.
func (l *Log) findFirstOpenIndex(end uint64) uint64 {
	return l.findFirstOverturnIndex(l.findFirstClaimIndex(end))
}

// findFirstEntryFrom returns the result of searchEntryTime, and the NeededPredecessorCount of that entry.
func (l *Log) findFirstEntryFrom(timeMs int64) (index, neededCount uint64, err error) {
	if index, err = l.searchEntryTime(timeMs); err != nil || index == l.state.ArchiveSize {
		return index, 0, err
	}
	if l.findGap(index) != nil {
		return index, 0, ErrNotStored
	}
	entry, err := l.readStoredEntry(index)
	return index, entry.GetNeededPredecessorCount(), err
}

// searchEntryTime returns the first retained index whose entry the node cannot prove to be older than timeMs.
func (l *Log) searchEntryTime(timeMs int64) (index uint64, err error) {
	first := l.rows.Manifest.FirstRetainedIndex
	index = first + uint64(sort.Search(int(l.state.ArchiveSize-first), func(offset int) bool {
		entryTimeMs, readErr := l.readMaxPreviousTime(first + uint64(offset) + 1)
		err = cmp.Or(err, readErr)
		return readErr != nil || entryTimeMs >= timeMs
	}))
	return index, err
}

// readMaxPreviousTime returns the time of the entry before index. If index is in a gap, it returns that of the gap's last entry.
func (l *Log) readMaxPreviousTime(index uint64) (timeMs int64, err error) {
	for _, gap := range l.rows.Manifest.Gaps {
		if gap.FirstIndex <= index && index < gap.EndIndex {
			index = gap.EndIndex
		}
	}
	if index == l.state.ArchiveSize {
		return l.state.ArchiveTimeMs, nil
	}
	entry, err := l.readStoredEntry(index)
	return entry.GetPreviousTimeMs(), err
}

// dropArchivePrefix adds the deletion of the entries below end to the batch and to the manifest.
func (l *Log) dropArchivePrefix(end uint64) {
	l.rows.GetBatch().DeleteRange(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, 0), rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, end))
	l.rows.Manifest.FirstRetainedIndex = end
	l.firstIndex.Store(end)
	l.rows.Manifest.Gaps = slices.DeleteFunc(l.rows.Manifest.Gaps, func(gap *wire.ArchiveGap) bool { return gap.EndIndex <= end })
	for _, gap := range l.rows.Manifest.Gaps {
		gap.FirstIndex = max(gap.FirstIndex, end)
	}
}

// findFirstWaitingIndex returns an audit log index up to end that precedes the claim of every waiting commit, which a
// late voter must read. Each of those claims was open when that of the oldest commit was ordered, or followed it.
func (l *Log) findFirstWaitingIndex(end uint64) (uint64, error) {
	oldestIndex, stored, err := l.findOldestWaitingCommit()
	if oldestIndex == nil {
		return end, err
	}
	if stored == nil {
		if stored, err = l.ReadTally(*oldestIndex); err != nil {
			return 0, err
		}
	}
	claimIndex := stored.ClaimLocation.GetArchiveIndex()
	entry, err := l.readStoredEntry(claimIndex)
	return min(end, claimIndex-entry.GetNeededPredecessorCount()), err
}
