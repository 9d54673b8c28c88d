package shardstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxReadGapBytes is the largest gap between two records that one read covers.
const maxReadGapBytes = 8 << 10

// fileReader reads records with direct I/O, and keeps the last file open. It refuses every record that
// a replay would skip, so that repair replaces it. It is not safe for concurrent use.
type fileReader struct {
	files  shardFiles
	file   vfs.File
	number uint64
	marker []byte
	// span holds the bytes of the file from spanStart. Shards refer to it.
	span      []byte
	spanStart uint32
	// reusedPages is the memory of every span that fits it. It is nil unless each shard is discarded before the next read.
	reusedPages []byte
}

func (f shardFiles) newReader() *fileReader { return &fileReader{files: f} }

// readRecord returns the shard of stored. following holds the entries of the next calls, sorted by
// position. One read covers the nearby ones, since a lightly loaded cluster writes records of 1 KB.
func (r *fileReader) readRecord(stored Entry, following ...Entry) (*wire.Shard, error) {
	if err := r.openFile(stored.file); err != nil {
		return nil, err
	}
	if stored.offset < r.spanStart || stored.getEnd() > r.spanStart+uint32(len(r.span)) {
		if err := r.readSpan(stored, following); err != nil {
			return nil, err
		}
	}
	shard, err := parseRecord(r.span[stored.offset-r.spanStart:][:stored.length], r.marker)
	if err == nil && codec.GetSegmentID(shard) != stored.id {
		return nil, errors.New("the record belongs to another segment")
	}
	return shard, err
}

func (r *fileReader) readSpan(first Entry, following []Entry) error {
	end := first.getEnd()
	for _, next := range following {
		if next.file != first.file || next.offset > end+maxReadGapBytes {
			break
		}
		end = max(end, next.getEnd())
	}
	r.spanStart = first.offset &^ (storage.PageBytes - 1)
	blocks, spanBytes := r.reusedPages, storage.RoundUpToPage(int(end-r.spanStart))
	if spanBytes > len(blocks) {
		blocks = storage.AllocatePages(spanBytes)
	}
	byteCount, err := r.file.ReadAt(blocks[:spanBytes], int64(r.spanStart))
	if r.span = blocks[:byteCount]; r.spanStart+uint32(byteCount) < first.getEnd() {
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}
	return nil
}

func (r *fileReader) openFile(number uint64) error {
	if r.file != nil && r.number == number {
		return nil
	}
	r.closeFile()
	file, err := r.files.FileSystem.Open(r.files.getPath(number))
	if err != nil {
		return err
	}
	if r.marker, err = readMarker(file); err != nil {
		return errors.Join(err, file.Close())
	}
	enableDirectIO(file)
	r.file, r.number = file, number
	return nil
}

func (r *fileReader) closeFile() {
	if r.file != nil {
		r.file.Close()
		r.file, r.span = nil, nil
	}
}

// readEntries returns the intact shards of entries, by segment. It marks the others as missing.
func (s *Store) readEntries(entries []Entry) (map[codec.SegmentID]*wire.Shard, error) {
	entries = slices.SortedFunc(slices.Values(entries), func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.file, b.file), cmp.Compare(a.offset, b.offset))
	})
	reader, shards := s.files.newReader(), make(map[codec.SegmentID]*wire.Shard, len(entries))
	defer reader.closeFile()
	for index, stored := range entries {
		shard, err := reader.readRecord(stored, entries[index+1:]...)
		if err != nil {
			// An erasure or retention may have replaced or deleted the record since the lookup.
			switch current, exists, lookupErr := s.findRetainedEntry(stored); {
			case lookupErr != nil:
				return nil, lookupErr
			case !exists:
				continue
			case current.position != stored.position:
				reader.closeFile()
				stored = current
				shard, err = reader.readRecord(stored)
			}
		}
		if err == nil {
			shards[stored.id] = shard
			s.recordIntact(stored, shard)
			continue
		}
		if isNew, markErr := s.markUnreadable(stored); markErr != nil {
			return nil, markErr
		} else if isNew {
			s.damage.reportDamage(stored.file)
			s.warnings.Do(func() {
				s.files.Logger.Warn("a shard is unreadable and will be rebuilt",
					"path", s.files.getPath(stored.file), "offset", stored.offset, "error", err)
			})
		}
	}
	return shards, nil
}

// verifyWrittenRecords reads entries, which are sorted by position, through the path of their file. A
// write through a descriptor also succeeds after the file was removed or replaced, or has lost its header.
func (s *Store) verifyWrittenRecords(entries []Entry) error {
	if s.readBackPages == nil {
		s.readBackPages = storage.AllocatePages(2 * BatchBytes)
	}
	reader := &fileReader{files: s.files, reusedPages: s.readBackPages}
	defer reader.closeFile()
	for index, written := range entries {
		shard, err := reader.readRecord(written, entries[index+1:]...)
		if err != nil {
			return fmt.Errorf("read back %s at offset %d: %w", s.files.getPath(written.file), written.offset, err)
		}
		s.recordIntact(written, shard)
	}
	return nil
}

func (s *Store) recordIntact(stored Entry, shard *wire.Shard) {
	s.damage.recordVerified(stored)
	if shard.GetDataShardCount() > 1 && shard.GetLayoutEpoch() == 0 {
		s.highRateMutex.Lock()
		defer s.highRateMutex.Unlock()
		s.highRateEnd = max(s.highRateEnd, stored.id.Number+1)
	}
}

// HasHighRateShards reports whether this process has read a shard of layout 0 in the high-rate code, of a segment from cutoff.
func (s *Store) HasHighRateShards(cutoff uint64) bool {
	s.highRateMutex.Lock()
	defer s.highRateMutex.Unlock()
	return s.highRateEnd > cutoff
}

// ReadBatch returns one batch that answers a prefix of segments, and treats those below cutoff as
// absent. It schedules the repair of the corrupt shards that it finds.
func (s *Store) ReadBatch(segments []*wire.ShardSummary, cutoff uint64) (*wire.ShardBatch, error) {
	entries, err := s.FindEntries(segments[:min(len(segments), MaxBatchShards)])
	if err != nil {
		return nil, err
	}
	var selected []Entry
	answerCount := 0
	for byteCount := 0; answerCount < len(entries) && byteCount < BatchBytes; answerCount++ {
		if stored := entries[answerCount]; stored != nil && stored.id.Number >= cutoff {
			selected, byteCount = append(selected, *stored), byteCount+int(stored.length)
		}
	}
	shards, err := s.readEntries(selected)
	if err != nil {
		return nil, err
	}
	batch := &wire.ShardBatch{RetentionCutoff: cutoff}
	for _, segment := range segments[:answerCount] {
		batch.Shards = append(batch.Shards, cmp.Or(shards[codec.GetSegmentID(segment)], &wire.Shard{}))
	}
	return batch, nil
}

// PeekShard returns the shard of id, or nil if it is absent. Unlike ReadBatch, it schedules no repair.
func (s *Store) PeekShard(id codec.SegmentID) (*wire.Shard, error) {
	stored, exists, err := s.findEntry(id)
	if !exists {
		return nil, err
	}
	reader := s.files.newReader()
	defer reader.closeFile()
	return reader.readRecord(stored)
}
