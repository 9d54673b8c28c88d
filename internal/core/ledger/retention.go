package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ErrDropped means that the data is older than the retention horizon. It wraps ErrNotArchived.
var ErrDropped = fmt.Errorf("the claim was submitted before the retention horizon, so %w", ErrNotArchived)

// GetRetentionHorizon returns the time before which submitted claims, their votes and their
// rationales are dropped. It only increases, and it is zero if nothing is dropped.
func (l *Ledger) GetRetentionHorizon() time.Time {
	return convertMilliseconds(l.state.RetentionHorizonMs)
}

func (l *Ledger) setRetentionHorizon(horizon time.Time) error {
	formatTime := func(unixMilliseconds int64) string {
		return convertMilliseconds(unixMilliseconds).Format(time.RFC3339Nano)
	}
	switch horizonMs := horizon.UnixMilli(); {
	case horizonMs <= 0:
		return errors.New("horizon is required")
	case horizonMs > l.state.TimeMs:
		return fmt.Errorf("horizon is after the certified time, %s", formatTime(l.state.TimeMs))
	case horizonMs < l.state.FirstTimeMs:
		// Data of format 1 has no time, so any horizon drops all of it, whatever its age.
		return fmt.Errorf("horizon is before the first certified time, %s", formatTime(l.state.FirstTimeMs))
	case horizonMs < l.state.RetentionHorizonMs:
		return fmt.Errorf("horizon is before the current horizon, %s", formatTime(l.state.RetentionHorizonMs))
	case horizonMs > l.state.RetentionHorizonMs:
		l.state.RetentionHorizonMs, l.state.RetentionCommitIndex = horizonMs, l.state.CommitIndex
	}
	return nil
}

// CheckRetention returns ErrDropped if the log has a record at recordIndex that is older than the
// horizon. Its claim is then older too, whether or not this node has deleted it yet.
func (l *Ledger) CheckRetention(recordIndex uint64) error {
	if l.state.RetentionHorizonMs == 0 || recordIndex >= l.GetLogSize() {
		return nil
	}
	entry, err := l.readEntry(recordIndex)
	if err == nil && entry.GetTime().Before(l.GetRetentionHorizon()) {
		return ErrDropped
	}
	return err
}

// applyRetention deletes the archive entries before the horizon, once the oldest retained snapshot
// has that horizon. No replay and no peer that catches up from blocks can then need them.
func (l *Ledger) applyRetention(oldestSnapshotCommitIndex uint64) error {
	first := l.manifest.FirstRetainedIndex
	if l.state.RetentionHorizonMs == 0 || oldestSnapshotCommitIndex < l.state.RetentionCommitIndex || first >= l.state.ArchiveSize {
		return nil
	}
	if isExpired, err := l.isEntryExpired(first); !isExpired {
		return err
	}
	var searchErr error
	end := first + uint64(sort.Search(int(l.state.ArchiveSize-first), func(offset int) bool {
		isExpired, err := l.isEntryExpired(first + uint64(offset))
		searchErr = cmp.Or(searchErr, err)
		return !isExpired
	}))
	if oldest := l.openTallies.Front(); searchErr != nil || oldest != nil && oldest.Value.(*tally).ClaimLocation.ArchiveIndex < end {
		return searchErr
	}
	if err := l.dropArchivePrefix(end); err != nil {
		return err
	}
	return l.commitWithManifest()
}

// isEntryExpired reports whether a later entry that the node holds proves that the archive entry at
// index is older than the horizon.
func (l *Ledger) isEntryExpired(index uint64) (bool, error) {
	next := index + 1
	for _, gap := range l.manifest.Gaps {
		if gap.FirstIndex <= next && next < gap.EndIndex {
			next = gap.EndIndex
		}
	}
	if next == l.state.ArchiveSize {
		return l.state.ArchiveTimeMs < l.state.RetentionHorizonMs, nil
	}
	entry, err := l.readStoredEntry(next)
	return err == nil && entry.PreviousTimeMs < l.state.RetentionHorizonMs, err
}

// dropArchivePrefix adds the deletion of the entries below end to the batch and to the manifest.
func (l *Ledger) dropArchivePrefix(end uint64) error {
	header, err := l.findLastArchivedHeader(end)
	if err != nil {
		return err
	}
	if header != nil {
		l.dropSharedBlocks(header)
	}
	l.getBatch().DeleteRange(buildIndexKey(prefixArchive, 0), buildIndexKey(prefixArchive, end))
	l.manifest.FirstRetainedIndex = end
	l.manifest.Gaps = slices.DeleteFunc(l.manifest.Gaps, func(gap *wire.ArchiveGap) bool { return gap.EndIndex <= end })
	for _, gap := range l.manifest.Gaps {
		gap.FirstIndex = max(gap.FirstIndex, end)
	}
	return nil
}

// findLastArchivedHeader returns the header of the last block that the node holds below end, or nil.
func (l *Ledger) findLastArchivedHeader(end uint64) (*wire.BlockHeader, error) {
	for ; ; end-- {
		for _, gap := range slices.Backward(l.manifest.Gaps) {
			if gap.FirstIndex < end && end <= gap.EndIndex {
				end = gap.FirstIndex
			}
		}
		if end <= l.manifest.FirstRetainedIndex {
			return nil, nil
		}
		if entry, err := l.readStoredEntry(end - 1); err != nil || entry.GetBlock() != nil {
			return entry.GetBlock().GetHeader(), err
		}
	}
}
