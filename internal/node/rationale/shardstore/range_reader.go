package shardstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// dataFieldNumber is that of wire.Shard.Data.
	dataFieldNumber = 5
	// maxFieldBytes bounds the fields of a record before its data, and those after it.
	maxFieldBytes = 512
)

// recordParts reads parts of one record. It cannot verify the checksum, so it reports no damage and its results may be corrupt.
type recordParts struct {
	file vfs.File
	// leadingFields precedes the data field. data and end are offsets in file.
	leadingFields []byte
	data          codec.Range
	end           int
}

// readParts calls read, unless the record of id is absent or unreadable.
func (s *Store) readParts(id codec.SegmentID, read func(recordParts)) {
	stored, exists, _ := s.findEntry(id) // A caller that gets nothing uses ReadBatch, which reports the error.
	if !exists {
		return
	}
	file, err := s.files.FileSystem.Open(s.files.getPath(stored.file))
	if err != nil {
		return
	}
	defer file.Close()
	parts, start := recordParts{file: file, end: int(stored.getEnd())}, int(stored.offset)+recordHeaderBytes
	head := parts.readBytes(codec.Range{Offset: start, Length: min(maxFieldBytes, parts.end-start)})
	for offset := 0; offset < len(head); {
		if number, _, tagBytes := protowire.ConsumeTag(head[offset:]); number == dataFieldNumber {
			dataBytes, lengthBytes := protowire.ConsumeVarint(head[offset+tagBytes:])
			if dataOffset := start + offset + tagBytes + lengthBytes; lengthBytes > 0 && dataBytes <= uint64(parts.end-dataOffset) {
				parts.leadingFields, parts.data = head[:offset], codec.Range{Offset: dataOffset, Length: int(dataBytes)}
				read(parts)
			}
			return
		}
		_, _, fieldBytes := protowire.ConsumeField(head[offset:])
		if fieldBytes < 0 {
			return
		}
		offset += fieldBytes
	}
}

// readBytes returns nil unless it can read all of span.
func (p recordParts) readBytes(span codec.Range) []byte {
	buffer := make([]byte, span.Length)
	if byteCount, _ := p.file.ReadAt(buffer, int64(span.Offset)); byteCount < len(buffer) {
		return nil
	}
	return buffer
}

// ReadLayout returns the shard of id without its data, and the size of that. It returns nil if it cannot. The result is not verified.
func (s *Store) ReadLayout(id codec.SegmentID) (header *wire.Shard, dataBytes int) {
	s.readParts(id, func(parts recordParts) {
		trailingFields := parts.readBytes(codec.Range{Offset: parts.data.GetEnd(), Length: min(maxFieldBytes, parts.end-parts.data.GetEnd())})
		if shard := (&wire.Shard{}); shard.UnmarshalVTUnsafe(append(parts.leadingFields, trailingFields...)) == nil {
			header, dataBytes = shard, parts.data.Length
		}
	})
	return header, dataBytes
}

// ReadRanges returns one batch that answers a prefix of ranges. A shard has no data if its range is not within the stored one, or
// its segment is below cutoff. The results are not verified.
func (s *Store) ReadRanges(ranges []*wire.ShardRange, cutoff uint64) *wire.ShardBatch {
	batch, byteCount := &wire.ShardBatch{}, 0
	for _, requested := range ranges[:min(len(ranges), MaxBatchShards)] {
		part, id := &wire.Shard{}, codec.GetSegmentID(requested)
		if byteCount >= BatchBytes {
			break
		} else if id.Number >= cutoff {
			s.readParts(id, func(parts recordParts) {
				if uint64(requested.GetOffset())+uint64(requested.GetByteCount()) <= uint64(parts.data.Length) {
					part.Data = parts.readBytes(codec.Range{Offset: parts.data.Offset + int(requested.GetOffset()), Length: int(requested.GetByteCount())})
				}
			})
		}
		batch.Shards, byteCount = append(batch.Shards, part), byteCount+len(part.Data)
	}
	return batch
}
