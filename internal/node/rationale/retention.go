package rationale

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxCopyFactor bounds the bytes that retention copies for each byte that it frees. Authors choose
// their segment numbers, so without it a Byzantine one could have every file rewritten at each horizon.
const maxCopyFactor = 7

// getRetentionCutoff returns the lowest segment number that is kept.
func (s *Service) getRetentionCutoff() uint64 {
	return convertToSegmentNumber(s.ledgerState.Load().RetentionHorizon)
}

func (s *Service) runRetention() {
	var retry <-chan time.Time
	for {
		select {
		case <-s.cutoffChanged:
		case <-retry:
		case <-s.ctx.Done():
			return
		}
		if err := s.store.dropSegments(s.ctx, s.getRetentionCutoff()); err != nil && s.ctx.Err() == nil {
			s.config.Logger.Error("dropping the shards before the retention horizon failed; retrying", "error", err)
			retry = time.After(s.settings.pollInterval)
		}
	}
}

// dropSegments frees the disk space of the segments with numbers below cutoff.
func (s *shardStore) dropSegments(ctx context.Context, cutoff uint64) error {
	err := s.index.writeRows(func(batch kv.Batch) {
		batch.DeleteRange(newKey(prefixRequired), newRequiredKey(segmentID{number: cutoff}))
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

// listFilesBefore returns the files that hold a segment below cutoff, and those that were created
// before it, whose records may all have been superseded.
func (s *shardStore) listFilesBefore(cutoff uint64) ([]uint64, error) {
	numbers, err := s.files.listNumbers()
	if err != nil {
		return nil, err
	}
	isListed := map[uint64]bool{}
	numbers = slices.DeleteFunc(numbers, func(number uint64) bool { return number >= cutoff })
	err = s.index.scanRows(newKey(prefixShard), newShardKey(segmentID{number: cutoff}), func(_, value []byte) bool {
		if number := parsePosition(value).file; !isListed[number] {
			numbers, isListed[number] = append(numbers, number), true
		}
		return true
	})
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

// compactFile appends the kept shards of a file to the current one, and then removes the file. If that
// would copy too much, it overwrites the expired records instead. The index rows go last,
// so that the next pass finishes what a crash has interrupted.
func (s *shardStore) compactFile(number, cutoff uint64) error {
	err := s.runOnWriter(func() error {
		if s.writer != nil && s.writer.end.file == number {
			return s.finishFile()
		}
		return nil
	})
	if err != nil {
		return err
	}
	records, err := s.index.listRecords(number)
	if err != nil {
		return err
	}
	kept, err := s.index.selectIndexed(records)
	if err != nil {
		return err
	}
	kept = slices.DeleteFunc(kept, func(record entry) bool { return record.id.number < cutoff })
	if keptBytes := sumLengths(kept); keptBytes > maxCopyFactor*(sumLengths(records)-keptBytes) {
		records = slices.DeleteFunc(records, func(record entry) bool { return record.id.number >= cutoff })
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
	for page := range slices.Chunk(records, maxPageEntries) {
		if err := s.runOnWriter(func() error { return s.index.removeEntries(page) }); err != nil {
			return err
		}
	}
	return nil
}

// eraseRecords overwrites records of one finished file with zeros, which a replay skips.
func (s *shardStore) eraseRecords(number uint64, records []entry) error {
	extents := make([]storage.Extent, len(records))
	for index, record := range records {
		extents[index] = storage.Extent{Offset: int64(record.offset), Length: int64(record.length)}
	}
	return storage.EraseExtents(s.files.FileSystem, s.files.getPath(number), extents)
}

func sumLengths(records []entry) (byteCount int) {
	for _, record := range records {
		byteCount += int(record.length)
	}
	return byteCount
}

// splitRecords cuts records after the one that reaches batchBytes.
func splitRecords(records []entry) (batch, remaining []entry) {
	count := 0
	for byteCount := 0; count < len(records) && byteCount < batchBytes; count++ {
		byteCount += int(records[count].length)
	}
	return records[:count], records[count:]
}

// copyRecords stores the shards of records again. It marks the unreadable ones as missing.
func (s *shardStore) copyRecords(records []entry) error {
	for len(records) > 0 {
		var batch []entry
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
		if _, err := s.appendShards(shards); err != nil {
			return err
		}
	}
	return nil
}

// listRecords returns the records of a file, without their root prefixes.
func (x *index) listRecords(file uint64) (records []entry, err error) {
	lower, upper := position{file: file}.appendTo(newKey(prefixArrival)), position{file: file + 1}.appendTo(newKey(prefixArrival))
	err = x.scanRows(lower, upper, func(key, value []byte) bool {
		records = append(records, parseArrival(key, value))
		return true
	})
	return records, err
}

// selectIndexed sorts records by segment, and returns those that no later record has superseded.
func (x *index) selectIndexed(records []entry) (indexed []entry, err error) {
	slices.SortFunc(records, func(a, b entry) int { return a.id.compareTo(b.id) })
	segments := make([]*wire.ShardSummary, len(records))
	for index, record := range records {
		segments[index] = record.newSummary()
	}
	entries, err := x.findEntries(segments)
	for index, found := range entries {
		if found != nil && found.position == records[index].position {
			indexed = append(indexed, *found)
		}
	}
	return indexed, err
}

// removeEntries undoes addEntries for records, whose file no longer exists.
func (x *index) removeEntries(records []entry) error {
	indexed, err := x.selectIndexed(records)
	if err != nil {
		return err
	}
	return x.writeRows(func(batch kv.Batch) {
		x.updateStoredBytes(batch, records, -1)
		for _, record := range records {
			batch.Delete(record.appendTo(newKey(prefixArrival)))
		}
		for _, record := range indexed {
			batch.Delete(newShardKey(record.id))
		}
	})
}
