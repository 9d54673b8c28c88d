package shardstore

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// DefaultFileBytes is the FileBytes of a node. Each eviction writes up to half of the file at its cutoff again.
const DefaultFileBytes = 64 << 20

// DropSegments frees the disk space of the segments with numbers below cutoff.
func (s *Store) DropSegments(ctx context.Context, cutoff uint64) error {
	droppedCutoff, err := s.GetDroppedCutoff()
	if err != nil {
		return err
	}
	err = s.writeRows(func(batch kv.Batch) {
		batch.Put(newKey(prefixDroppedCutoff), binary.BigEndian.AppendUint64(nil, max(cutoff, droppedCutoff)))
		batch.DeleteRange(newKey(prefixRequired), newRequiredKey(codec.SegmentID{Number: cutoff}))
	})
	if err != nil {
		return err
	}
	numbers, err := s.listFilesBefore(cutoff)
	for _, number := range numbers {
		if err != nil || ctx.Err() != nil {
			break
		}
		err = s.compactFile(number, cutoff)
	}
	return err
}

// GetDroppedCutoff returns the highest cutoff of DropSegments, also of an earlier process. The cutoff of the ledger
// is lower while a restarted node executes its blocks again.
func (x *index) GetDroppedCutoff() (uint64, error) {
	value, err := x.getValue(newKey(prefixDroppedCutoff))
	if value == nil || err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), nil
}

// listFilesBefore returns the files that hold a segment below cutoff, and those that were created
// before it, whose records may all have been superseded.
func (s *Store) listFilesBefore(cutoff uint64) ([]uint64, error) {
	numbers, err := s.files.listNumbers()
	if err != nil {
		return nil, err
	}
	isListed := map[uint64]bool{}
	numbers = slices.DeleteFunc(numbers, func(number uint64) bool { return number >= cutoff })
	err = s.scanRows(newKey(prefixShard), newShardKey(codec.SegmentID{Number: cutoff}), func(_, value []byte) bool {
		if number := parsePosition(value).file; !isListed[number] {
			numbers, isListed[number] = append(numbers, number), true
		}
		return true
	})
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

// compactFile appends the kept shards of a file to the current one, and then removes the file. If that would
// copy more than it frees, it overwrites the expired records instead, so no choice of segment numbers makes retention write more
// than was appended. The index rows go last, so that the next pass finishes what a crash has interrupted.
func (s *Store) compactFile(number, cutoff uint64) error {
	err := s.runOnWriter(func() error {
		if s.writer != nil && s.writer.end.file == number {
			return s.finishFile()
		}
		return nil
	})
	if err != nil {
		return err
	}
	records, err := s.listRecords(number)
	if err != nil {
		return err
	}
	kept, err := s.selectIndexed(records)
	if err == nil {
		err = s.markDropping(number, cutoff)
	}
	if err != nil {
		return err
	}
	kept = slices.DeleteFunc(kept, func(record Entry) bool { return record.id.Number < cutoff })
	if keptBytes := sumLengths(kept); keptBytes > sumLengths(records)-keptBytes {
		records = slices.DeleteFunc(records, func(record Entry) bool { return record.id.Number >= cutoff })
		err = s.eraseRecords(number, records)
	} else if err = s.copyRecords(kept); err == nil {
		s.damage.untrackFile(number)
		err = errors.Join(s.files.FileSystem.RemoveAll(s.files.getPath(number)), storage.SyncDirectory(s.files.FileSystem, s.files.directory))
	}
	if err != nil {
		return err
	}
	// The records are sorted, and listFilesBefore finds the file by the lowest, so those go last.
	slices.Reverse(records)
	for page := range slices.Chunk(records, MaxPageEntries) {
		if err := s.runOnWriter(func() error { return s.removeEntries(page) }); err != nil {
			return err
		}
	}
	return s.writeRows(func(batch kv.Batch) { batch.Delete(newDropKey(number)) })
}

// markDropping durably records that the rows of the file's segments below cutoff may outlive their records.
func (x *index) markDropping(file, cutoff uint64) error {
	if err := x.writeRows(func(batch kv.Batch) { batch.Put(newDropKey(file), binary.BigEndian.AppendUint64(nil, cutoff)) }); err != nil {
		return err
	}
	return x.syncRows()
}

// findRetainedEntry is findEntry for the segment of unreadable, and treats a record that retention is deleting as absent.
func (x *index) findRetainedEntry(unreadable Entry) (current Entry, exists bool, err error) {
	// Retention deletes this row after the entry, so it is read first.
	cutoff, err := x.getValue(newDropKey(unreadable.file))
	if err != nil || cutoff != nil && unreadable.id.Number < binary.BigEndian.Uint64(cutoff) {
		return Entry{}, false, err
	}
	return x.findEntry(unreadable.id)
}

// eraseRecords overwrites records of one finished file with zeros, which a replay skips.
func (s *Store) eraseRecords(number uint64, records []Entry) error {
	extents := make([]storage.Extent, len(records))
	for index, record := range records {
		extents[index] = storage.Extent{Offset: int64(record.offset), Length: int64(record.length)}
	}
	return storage.EraseExtents(s.files.FileSystem, s.files.getPath(number), extents)
}

func sumLengths(records []Entry) (byteCount int) {
	for _, record := range records {
		byteCount += int(record.length)
	}
	return byteCount
}

// splitRecords cuts records after the one that reaches BatchBytes.
func splitRecords(records []Entry) (batch, remaining []Entry) {
	count := 0
	for byteCount := 0; count < len(records) && byteCount < BatchBytes; count++ {
		byteCount += int(records[count].length)
	}
	return records[:count], records[count:]
}

// copyRecords stores the shards of records again. It marks the unreadable ones as missing.
func (s *Store) copyRecords(records []Entry) error {
	for len(records) > 0 {
		var batch []Entry
		batch, records = splitRecords(records)
		intact, err := s.readEntries(batch)
		if err != nil {
			return err
		}
		var shards []*wire.Shard
		for _, record := range batch {
			if shard := intact[record.id]; shard != nil {
				shards = append(shards, shard)
			}
		}
		if _, err := s.AppendShards(shards); err != nil {
			return err
		}
	}
	return nil
}

// listRecords returns the records of a file, without their root prefixes.
func (x *index) listRecords(file uint64) (records []Entry, err error) {
	lower, upper := position{file: file}.appendTo(newKey(prefixArrival)), position{file: file + 1}.appendTo(newKey(prefixArrival))
	err = x.scanRows(lower, upper, func(key, value []byte) bool {
		records = append(records, parseArrival(key, value))
		return true
	})
	return records, err
}

// selectIndexed sorts records by segment, and returns those that no later record has superseded.
func (x *index) selectIndexed(records []Entry) (indexed []Entry, err error) {
	slices.SortFunc(records, func(a, b Entry) int { return a.id.CompareTo(b.id) })
	segments := make([]*wire.ShardSummary, len(records))
	for index, record := range records {
		segments[index] = record.newSummary()
	}
	entries, err := x.FindEntries(segments)
	for index, found := range entries {
		if found != nil && found.position == records[index].position {
			indexed = append(indexed, *found)
		}
	}
	return indexed, err
}

// removeEntries undoes addEntries for records, whose file no longer exists.
func (x *index) removeEntries(records []Entry) error {
	indexed, err := x.selectIndexed(records)
	if err != nil {
		return err
	}
	return x.writeRows(func(batch kv.Batch) {
		x.updateStoredBytes(batch, records, -1)
		for _, record := range records {
			batch.Delete(record.appendTo(newKey(prefixArrival)))
			if len(indexed) < len(records) {
				batch.Delete(newSupersededKey(record))
			}
		}
		for _, record := range indexed {
			batch.Delete(newShardKey(record.id))
		}
	})
}
