package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/lorvane/quorate/internal/core/kv"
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
	if searchErr != nil || l.needsClaimBelow(end) {
		return searchErr
	}
	l.dropArchivePrefix(end)
	return l.commitWithManifest()
}

// needsClaimBelow reports whether the claim of an open or waiting tally has an archive index below end.
func (l *Ledger) needsClaimBelow(end uint64) (isNeeded bool) {
	visitTally := func(open *tally) bool {
		isNeeded = isNeeded || open.ClaimLocation.ArchiveIndex < end
		return !isNeeded
	}
	l.iterateTallies(visitTally)
	l.line.iterateClaims(visitTally)
	return isNeeded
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
	if errors.Is(err, kv.ErrUnreadableValue) {
		return false, nil
	}
	return err == nil && entry.PreviousTimeMs < l.state.RetentionHorizonMs, err
}

// dropArchivePrefix adds the deletion of the entries below end to the batch and to the manifest.
func (l *Ledger) dropArchivePrefix(end uint64) {
	l.getBatch().DeleteRange(buildIndexKey(prefixArchive, 0), buildIndexKey(prefixArchive, end))
	l.manifest.FirstRetainedIndex = end
	l.manifest.Gaps = slices.DeleteFunc(l.manifest.Gaps, func(gap *wire.ArchiveGap) bool { return gap.EndIndex <= end })
	for _, gap := range l.manifest.Gaps {
		gap.FirstIndex = max(gap.FirstIndex, end)
	}
}

// PruneSharedBlocks deletes the shared blocks that only dropped archive entries have referred to. The
// host must already have deleted its own rows of all blocks before firstRound of epoch.
func (l *Ledger) PruneSharedBlocks(epoch uint32, firstRound uint64) error {
	if l.sweptIndex == l.manifest.FirstRetainedIndex {
		return nil
	}
	retainedKeys, end, err := l.listFirstSharedBlocks()
	if err != nil {
		return err
	}
	if hostEnd := buildSharedRoundKey(epoch, firstRound); end == "" || hostEnd < end {
		end = hostEnd
	} else {
		l.sweptIndex = l.manifest.FirstRetainedIndex
	}
	start := slices.Min(append(slices.Collect(maps.Keys(retainedKeys)), end))
	batch := l.getBatch()
	batch.DeleteRange([]byte{prefixSharedBlock}, []byte(start))
	err = l.store.Scan([]byte(start), []byte(end), func(key, _ []byte) bool {
		if !retainedKeys[string(key)] {
			batch.Delete(slices.Clone(key))
		}
		return true
	})
	return cmp.Or(err, l.commitBatch())
}

// listFirstSharedBlocks returns a key end that is above the blocks of all dropped entries, or "" if
// the archive has no block. retainedKeys includes each key below end that a retained entry refers to.
// Both follow from the rule that no block is delivered GarbageDepth rounds below an earlier one.
func (l *Ledger) listFirstSharedBlocks() (retainedKeys map[string]bool, end string, err error) {
	var decodeError error
	retainedKeys, depth, scanEnd := map[string]bool{}, l.GetRules().Ordering.GarbageDepth, ""
	err = l.store.Scan(buildIndexKey(prefixArchive, l.manifest.FirstRetainedIndex), []byte{prefixArchive + 1}, func(_, value []byte) bool {
		var entry wire.ArchiveEntry
		if decodeError = entry.UnmarshalVTUnsafe(value); decodeError != nil || entry.GetBlock() == nil {
			return decodeError == nil
		}
		if blockID := entry.GetBlock().SharedBlockId; blockID != nil {
			retainedKeys[string(buildNameKey(prefixSharedBlock, blockID))] = true
		}
		header := entry.GetBlock().Header
		if end == "" {
			end, scanEnd = buildSharedRoundKey(header.Epoch, header.Round+depth), buildSharedRoundKey(header.Epoch, header.Round+2*depth)
		}
		return buildSharedRoundKey(header.Epoch, header.Round) < scanEnd
	})
	return retainedKeys, end, cmp.Or(err, decodeError)
}

// buildSharedRoundKey returns the lower bound of the keys of a round's shared blocks.
func buildSharedRoundKey(epoch uint32, round uint64) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{prefixSharedBlock}, epoch), round))
}
