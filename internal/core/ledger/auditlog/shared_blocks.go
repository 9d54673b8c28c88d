package auditlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxUnsharedEntries bounds the time for which a call of UnshareBlocks delays the execution of commits.
const maxUnsharedEntries = 32

// ReadSharedBlock returns the encoding of a shared block. Formats 1 and 2 stored such a block once, for
// both the replay and the audit log, whose entry names it instead of holding its items.
func ReadSharedBlock(store kv.Store, blockID []byte) ([]byte, error) {
	encoded, err := store.Get(rowstore.BuildNameKey(rowstore.PrefixSharedBlock, blockID))
	if err == nil && encoded == nil {
		err = fmt.Errorf("the store lacks shared block %x", blockID)
	}
	return encoded, err
}

// restoreItems replaces the reference to a shared block by the archived items.
func (r Reader) restoreItems(archived *wire.ArchivedBlock) error {
	encoded, err := ReadSharedBlock(r.store, archived.SharedBlockId)
	if err != nil {
		return err
	}
	var stored wire.Block
	if stored.UnmarshalVTUnsafe(encoded) != nil || len(stored.Items) != int(archived.Header.ItemCount) {
		return fmt.Errorf("shared block %x is corrupt", archived.SharedBlockId)
	}
	archived.Items, archived.SharedBlockId = selectItems(stored.Items, archived.ItemIndexes), nil
	return nil
}

// UnshareBlocks copies the items of shared blocks into the entries of a page from firstIndex, and deletes those blocks. It deletes
// all other shared blocks once no entry can name one, and then sets isDone. Until then the caller passes nextIndex, and first 0.
// A shared block holds items that no entry has, or has no entry at all, so no record locates its texts for an erasure.
func (l *Log) UnshareBlocks(firstIndex uint64) (nextIndex uint64, isDone bool, err error) {
	lower, upper, hasBlocks := []byte{rowstore.PrefixSharedBlock}, []byte{rowstore.PrefixSharedBlock + 1}, false
	err = l.store.Scan(lower, upper, func(_, _ []byte) bool { hasBlocks = true; return false })
	if !hasBlocks && !errors.Is(err, kv.ErrUnreadableValue) {
		return 0, err == nil, err
	}
	indexes, isLast, err := l.listEarlyEntries(max(firstIndex, l.rows.Manifest.FirstRetainedIndex))
	if err != nil {
		return 0, false, err
	}
	for _, index := range indexes {
		if err := l.unshareBlock(index); err != nil {
			return 0, false, err
		}
	}
	if !isLast {
		return indexes[len(indexes)-1] + 1, false, nil
	}
	l.rows.GetBatch().DeleteRange(lower, upper)
	return 0, true, l.rows.CommitBatch()
}

// listEarlyEntries returns up to maxUnsharedEntries indexes of stored entries from firstIndex. isLast means that no later entry names
// a shared block: only rules version 4 and later set NeededPredecessorCount, and no release that shared blocks had them.
func (l *Log) listEarlyEntries(firstIndex uint64) (indexes []uint64, isLast bool, err error) {
	var decodeError error
	err = l.store.Scan(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, firstIndex), []byte{rowstore.PrefixAuditEntry + 1}, func(key, value []byte) bool {
		var entry wire.ArchiveEntry
		if decodeError = entry.UnmarshalVTUnsafe(value); decodeError != nil || entry.NeededPredecessorCount > 0 {
			return false
		}
		indexes = append(indexes, binary.BigEndian.Uint64(key[1:]))
		return len(indexes) < maxUnsharedEntries
	})
	return indexes, len(indexes) < maxUnsharedEntries, cmp.Or(err, decodeError)
}

// unshareBlock does nothing unless the entry at index names a shared block.
func (l *Log) unshareBlock(index uint64) error {
	entry, err := l.readStoredEntry(index)
	blockID := entry.GetBlock().GetSharedBlockId()
	if blockID == nil {
		return err
	}
	if err := l.restoreItems(entry.GetBlock()); err != nil {
		return err
	}
	l.writeEntry(index, encodeEntry(entry), entry)
	l.rows.GetBatch().Delete(rowstore.BuildNameKey(rowstore.PrefixSharedBlock, blockID))
	return l.rows.CommitBatch()
}

// PruneSharedBlocks deletes the shared blocks that only dropped audit log entries have referred to. The
// host must already have deleted its own rows of all blocks before firstRound of epoch.
func (l *Log) PruneSharedBlocks(epoch uint32, firstRound uint64) error {
	if l.sweptIndex == l.rows.Manifest.FirstRetainedIndex {
		return nil
	}
	retainedKeys, end, err := l.listFirstSharedBlocks()
	if err != nil {
		return err
	}
	if hostEnd := buildSharedRoundKey(epoch, firstRound); end == "" || hostEnd < end {
		end = hostEnd
	} else {
		l.sweptIndex = l.rows.Manifest.FirstRetainedIndex
	}
	start := slices.Min(append(slices.Collect(maps.Keys(retainedKeys)), end))
	batch := l.rows.GetBatch()
	batch.DeleteRange([]byte{rowstore.PrefixSharedBlock}, []byte(start))
	err = l.store.Scan([]byte(start), []byte(end), func(key, _ []byte) bool {
		if !retainedKeys[string(key)] {
			batch.Delete(slices.Clone(key))
		}
		return true
	})
	return cmp.Or(err, l.rows.CommitBatch())
}

// listFirstSharedBlocks returns a key end that is above the blocks of all dropped entries, or "" if
// the audit log has no block. retainedKeys includes each key below end that a retained entry refers to.
// Both follow from the rule that no block is delivered GarbageDepth rounds below an earlier one.
func (l *Log) listFirstSharedBlocks() (retainedKeys map[string]bool, end string, err error) {
	var decodeError error
	retainedKeys, depth, scanEnd := map[string]bool{}, rules.GetNearestDefinition(l.state.RulesVersion).Ordering.GarbageDepth, ""
	err = l.store.Scan(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, l.rows.Manifest.FirstRetainedIndex), []byte{rowstore.PrefixAuditEntry + 1}, func(_, value []byte) bool {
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
