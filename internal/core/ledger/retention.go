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
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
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
	first := a.rows.Manifest.FirstRetainedIndex
	if a.state.RetentionHorizonMs == 0 || oldestSnapshotCommitIndex < a.state.RetentionCommitIndex || first >= a.state.ArchiveSize {
		return nil
	}
	end, err := a.findRetentionIndex()
	if err != nil || end <= first {
		return err
	}
	a.dropArchivePrefix(end)
	return a.rows.CommitWithManifest()
}

// skipExpiredEntries ends a back-fill where the peers have deleted the entries, or will, but not above maxIndex.
// An imported entry alone does not prove that index: one from before rules version 4 names no open claims.
func (a *archive) skipExpiredEntries(maxIndex uint64) error {
	if err := a.rows.CommitBatch(); err != nil {
		return err
	}
	end, err := a.findRetentionIndex()
	if end = min(end, maxIndex); end > a.rows.Manifest.FirstRetainedIndex {
		a.dropArchivePrefix(end)
	}
	return err
}

// SkipDeletedEntries ends a back-fill at endIndex, below which an honest peer must have deleted the entries. Earlier
// releases kept fewer than findRetentionIndex does. It does nothing unless the times of those entries precede the horizon.
func (a *archive) SkipDeletedEntries(endIndex uint64) error {
	if gap := a.findGap(endIndex - 1); gap == nil || gap.EndIndex != endIndex {
		return nil
	}
	end, neededCount, err := a.findFirstEntryFrom(a.state.RetentionHorizonMs)
	if err != nil || endIndex > a.findFirstOpenIndex(end-neededCount) {
		return ignoreUnreadableEntry(err)
	}
	a.dropArchivePrefix(endIndex)
	return a.rows.CommitWithManifest()
}

func ignoreUnreadableEntry(err error) error {
	if errors.Is(err, kv.ErrUnreadableValue) || errors.Is(err, ErrNotArchived) {
		return nil
	}
	return err
}

// findRetentionIndex returns the first entry that the horizon retains, or 0 if the stored entries allow no deletion.
func (a *archive) findRetentionIndex() (uint64, error) {
	index, err := a.findFirstNeededIndex()
	if err == nil {
		index, err = a.findFirstWaitingIndex(index)
	}
	if err != nil {
		return 0, ignoreUnreadableEntry(err)
	}
	return index, nil
}

// findFirstNeededIndex keeps each claim that was open at the horizon and follows all claims that were decided before it.
// The certified time lags, so it may have been sent after the horizon. It returns 0 if it cannot tell yet.
func (a *archive) findFirstNeededIndex() (uint64, error) {
	end, neededCount, err := a.findFirstEntryFrom(a.state.RetentionHorizonMs)
	minIndex, openIndex := max(end-neededCount, a.rows.Manifest.FirstRetainedIndex), a.findFirstOpenIndex(end)
	if err != nil || end == a.rows.Manifest.FirstRetainedIndex || openIndex < minIndex {
		return 0, err
	}
	if cached := a.cachedRetention; cached.horizonMs == a.state.RetentionHorizonMs && cached.index == a.rows.Manifest.FirstRetainedIndex {
		return cached.index, nil
	}
	if openIndex < end {
		return minIndex, nil
	}
	recordCount, err := a.countExpiredRecords()
	if err != nil {
		return 0, err
	}
	if neededCount == 0 {
		if hasCounts, err := a.hasPredecessorCounts(recordCount); hasCounts || err != nil {
			return end, err
		}
		// Any claim may have been open. Those of format 1 have no time, and every horizon drops them.
		if minIndex, err = a.searchEntryTime(1); err != nil {
			return 0, err
		}
	}
	index, err := a.findDecidedArchiveSize(minIndex, recordCount)
	// Only a tally that an accepted loss has voided can name an index above end.
	if index = min(index, end); err == nil && len(a.rows.Manifest.Gaps) == 0 {
		a.cachedRetention.horizonMs, a.cachedRetention.index = a.state.RetentionHorizonMs, index
	}
	return index, err
}

// findFirstOpenIndex returns the lowest archive index with an open claim or overturn, or end if that is lower.
func (a *archive) findFirstOpenIndex(end uint64) uint64 {
	return a.findFirstOverturnIndex(a.openClaims.findFirstIndex(end))
}

// findFirstEntryFrom returns the result of searchEntryTime, and the NeededPredecessorCount of that entry.
func (a *archive) findFirstEntryFrom(timeMs int64) (index, neededCount uint64, err error) {
	if index, err = a.searchEntryTime(timeMs); err != nil || index == a.state.ArchiveSize {
		return index, 0, err
	}
	if a.findGap(index) != nil {
		return index, 0, ErrNotArchived
	}
	entry, err := a.readStoredEntry(index)
	return index, entry.GetNeededPredecessorCount(), err
}

// searchEntryTime returns the first retained index whose entry the node cannot prove to be older than timeMs.
func (a *archive) searchEntryTime(timeMs int64) (index uint64, err error) {
	first := a.rows.Manifest.FirstRetainedIndex
	index = first + uint64(sort.Search(int(a.state.ArchiveSize-first), func(offset int) bool {
		entryTimeMs, readErr := a.readMaxPreviousTime(first + uint64(offset) + 1)
		err = cmp.Or(err, readErr)
		return readErr != nil || entryTimeMs >= timeMs
	}))
	return index, err
}

// readMaxPreviousTime returns the time of the entry before index. If index is in a gap, it returns that of the gap's last entry.
func (a *archive) readMaxPreviousTime(index uint64) (timeMs int64, err error) {
	for _, gap := range a.rows.Manifest.Gaps {
		if gap.FirstIndex <= index && index < gap.EndIndex {
			index = gap.EndIndex
		}
	}
	if index == a.state.ArchiveSize {
		return a.state.ArchiveTimeMs, nil
	}
	entry, err := a.readStoredEntry(index)
	return entry.GetPreviousTimeMs(), err
}

// dropArchivePrefix adds the deletion of the entries below end to the batch and to the manifest.
func (a *archive) dropArchivePrefix(end uint64) {
	a.rows.GetBatch().DeleteRange(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, 0), rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, end))
	a.rows.Manifest.FirstRetainedIndex = end
	a.firstRetainedIndex.Store(end)
	a.rows.Manifest.Gaps = slices.DeleteFunc(a.rows.Manifest.Gaps, func(gap *wire.ArchiveGap) bool { return gap.EndIndex <= end })
	for _, gap := range a.rows.Manifest.Gaps {
		gap.FirstIndex = max(gap.FirstIndex, end)
	}
}

// PruneSharedBlocks deletes the shared blocks that only dropped archive entries have referred to. The
// host must already have deleted its own rows of all blocks before firstRound of epoch.
func (a *archive) PruneSharedBlocks(epoch uint32, firstRound uint64) error {
	if a.sweptIndex == a.rows.Manifest.FirstRetainedIndex {
		return nil
	}
	retainedKeys, end, err := a.listFirstSharedBlocks()
	if err != nil {
		return err
	}
	if hostEnd := buildSharedRoundKey(epoch, firstRound); end == "" || hostEnd < end {
		end = hostEnd
	} else {
		a.sweptIndex = a.rows.Manifest.FirstRetainedIndex
	}
	start := slices.Min(append(slices.Collect(maps.Keys(retainedKeys)), end))
	batch := a.rows.GetBatch()
	batch.DeleteRange([]byte{rowstore.PrefixSharedBlock}, []byte(start))
	err = a.store.Scan([]byte(start), []byte(end), func(key, _ []byte) bool {
		if !retainedKeys[string(key)] {
			batch.Delete(slices.Clone(key))
		}
		return true
	})
	return cmp.Or(err, a.rows.CommitBatch())
}

// listFirstSharedBlocks returns a key end that is above the blocks of all dropped entries, or "" if
// the archive has no block. retainedKeys includes each key below end that a retained entry refers to.
// Both follow from the rule that no block is delivered GarbageDepth rounds below an earlier one.
func (a *archive) listFirstSharedBlocks() (retainedKeys map[string]bool, end string, err error) {
	var decodeError error
	retainedKeys, depth, scanEnd := map[string]bool{}, getNearestRules(a.state.RulesVersion).Ordering.GarbageDepth, ""
	err = a.store.Scan(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, a.rows.Manifest.FirstRetainedIndex), []byte{rowstore.PrefixAuditEntry + 1}, func(_, value []byte) bool {
		var entry wire.ArchiveEntry
		if decodeError = entry.UnmarshalVTUnsafe(value); decodeError != nil || entry.GetBlock() == nil {
			return decodeError == nil
		}
		if blockID := entry.GetBlock().SharedBlockId; blockID != nil {
			retainedKeys[string(rowstore.BuildNameKey(rowstore.PrefixSharedBlock, blockID))] = true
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
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{rowstore.PrefixSharedBlock}, epoch), round))
}
