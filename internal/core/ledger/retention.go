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

// applyRetention deletes the archive entries before the horizon, once the oldest retained snapshot
// has that horizon. No replay and no peer that catches up from blocks can then need them.
func (a *archive) applyRetention(oldestSnapshotCommitIndex uint64) error {
	first := a.manifest.FirstRetainedIndex
	if a.state.RetentionHorizonMs == 0 || oldestSnapshotCommitIndex < a.state.RetentionCommitIndex || first >= a.state.ArchiveSize {
		return nil
	}
	end, err := a.findRetentionIndex()
	if err != nil || end <= first {
		return err
	}
	a.dropArchivePrefix(end)
	return a.commitWithManifest()
}

// findRetentionIndex returns the first entry that the horizon retains, or 0 if the stored entries allow no deletion.
func (a *archive) findRetentionIndex() (uint64, error) {
	first := a.manifest.FirstRetainedIndex
	if isExpired, err := a.isEntryExpired(first); !isExpired {
		return 0, err
	}
	var searchErr error
	end := first + uint64(sort.Search(int(a.state.ArchiveSize-first), func(offset int) bool {
		isExpired, err := a.isEntryExpired(first + uint64(offset))
		searchErr = cmp.Or(searchErr, err)
		return !isExpired
	}))
	if searchErr != nil {
		return 0, searchErr
	}
	return a.findFirstNeededIndex(end)
}

// skipExpiredEntries ends a back-fill where the peers have deleted the entries, or will, but not above maxIndex.
// An imported entry alone does not prove that index: one from before rules version 4 names no open claims.
func (a *archive) skipExpiredEntries(maxIndex uint64) error {
	if err := a.commitBatch(); err != nil {
		return err
	}
	end, err := a.findRetentionIndex()
	if end = min(end, maxIndex); end > a.manifest.FirstRetainedIndex {
		a.dropArchivePrefix(end)
	}
	return err
}

// findFirstNeededIndex lowers end, the first entry that has not expired, to keep the claims that were open at its
// time. The certified time lags, so they may have been sent after the horizon. It returns 0 if it cannot tell yet.
func (a *archive) findFirstNeededIndex(end uint64) (uint64, error) {
	if end < a.state.ArchiveSize {
		entry, err := a.readStoredEntry(end)
		if a.findGap(end) != nil || errors.Is(err, kv.ErrUnreadableValue) {
			return 0, nil
		} else if err != nil {
			return 0, err
		}
		end -= entry.NeededPredecessorCount
	}
	if a.findFirstOverturnIndex(a.openClaims.findFirstIndex(end)) < end {
		return 0, nil
	}
	return end, nil
}

// isEntryExpired reports whether a later entry that the node holds proves that the archive entry at
// index is older than the horizon.
func (a *archive) isEntryExpired(index uint64) (bool, error) {
	next := index + 1
	for _, gap := range a.manifest.Gaps {
		if gap.FirstIndex <= next && next < gap.EndIndex {
			next = gap.EndIndex
		}
	}
	if next == a.state.ArchiveSize {
		return a.state.ArchiveTimeMs < a.state.RetentionHorizonMs, nil
	}
	entry, err := a.readStoredEntry(next)
	if errors.Is(err, kv.ErrUnreadableValue) {
		return false, nil
	}
	return err == nil && entry.PreviousTimeMs < a.state.RetentionHorizonMs, err
}

// dropArchivePrefix adds the deletion of the entries below end to the batch and to the manifest.
func (a *archive) dropArchivePrefix(end uint64) {
	a.getBatch().DeleteRange(buildIndexKey(prefixArchive, 0), buildIndexKey(prefixArchive, end))
	a.manifest.FirstRetainedIndex = end
	a.firstRetainedIndex.Store(end)
	a.manifest.Gaps = slices.DeleteFunc(a.manifest.Gaps, func(gap *wire.ArchiveGap) bool { return gap.EndIndex <= end })
	for _, gap := range a.manifest.Gaps {
		gap.FirstIndex = max(gap.FirstIndex, end)
	}
}

// PruneSharedBlocks deletes the shared blocks that only dropped archive entries have referred to. The
// host must already have deleted its own rows of all blocks before firstRound of epoch.
func (a *archive) PruneSharedBlocks(epoch uint32, firstRound uint64) error {
	if a.sweptIndex == a.manifest.FirstRetainedIndex {
		return nil
	}
	retainedKeys, end, err := a.listFirstSharedBlocks()
	if err != nil {
		return err
	}
	if hostEnd := buildSharedRoundKey(epoch, firstRound); end == "" || hostEnd < end {
		end = hostEnd
	} else {
		a.sweptIndex = a.manifest.FirstRetainedIndex
	}
	start := slices.Min(append(slices.Collect(maps.Keys(retainedKeys)), end))
	batch := a.getBatch()
	batch.DeleteRange([]byte{prefixSharedBlock}, []byte(start))
	err = a.store.Scan([]byte(start), []byte(end), func(key, _ []byte) bool {
		if !retainedKeys[string(key)] {
			batch.Delete(slices.Clone(key))
		}
		return true
	})
	return cmp.Or(err, a.commitBatch())
}

// listFirstSharedBlocks returns a key end that is above the blocks of all dropped entries, or "" if
// the archive has no block. retainedKeys includes each key below end that a retained entry refers to.
// Both follow from the rule that no block is delivered GarbageDepth rounds below an earlier one.
func (a *archive) listFirstSharedBlocks() (retainedKeys map[string]bool, end string, err error) {
	var decodeError error
	retainedKeys, depth, scanEnd := map[string]bool{}, getNearestRules(a.state.RulesVersion).Ordering.GarbageDepth, ""
	err = a.store.Scan(buildIndexKey(prefixArchive, a.manifest.FirstRetainedIndex), []byte{prefixArchive + 1}, func(_, value []byte) bool {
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
