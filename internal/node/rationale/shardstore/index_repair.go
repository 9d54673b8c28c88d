package shardstore

import (
	"encoding/binary"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (x *index) GetPeerCursor(source int) ([]byte, error) {
	return x.getValue(newKey(prefixPeerCursor, byte(source)))
}

func (x *index) getScrubCursor() (*codec.SegmentID, error) {
	value, err := x.getValue(newKey(prefixScrubCursor))
	if value == nil {
		return nil, err
	}
	return new(codec.ParseSegmentID(value)), nil
}

func (x *index) SetScrubCursor(cursor *codec.SegmentID) error {
	return x.writeRows(func(batch kv.Batch) {
		if cursor == nil {
			batch.Delete(newKey(prefixScrubCursor))
		} else {
			batch.Put(newKey(prefixScrubCursor), cursor.AppendTo(nil))
		}
	})
}

// SavePage queues the postponed segments of a page of source, together with the page's cursor.
func (x *index) SavePage(source int, cursor []byte, postponed []*wire.ShardSummary) error {
	return x.writeRows(func(batch kv.Batch) {
		putRepairs(batch, source, postponed)
		batch.Put(newKey(prefixPeerCursor, byte(source)), cursor)
	})
}

func putRepairs(batch kv.Batch, source int, segments []*wire.ShardSummary) {
	for _, segment := range segments {
		batch.Put(newRepairKey(source, codec.GetSegmentID(segment)), binary.BigEndian.AppendUint32(nil, segment.GetByteCount()))
	}
}

// ListRepairs returns up to count selected segments of source's queue that follow after, which may be nil.
func (x *index) ListRepairs(source int, after *codec.SegmentID, count int, isSelected func(codec.SegmentID) bool) (queued []*wire.ShardSummary, err error) {
	err = x.scanRows(newLowerBound(after, prefixRepair, byte(source)), newKey(prefixRepair, byte(source)+1), func(key, value []byte) bool {
		if id := codec.ParseSegmentID(key[2:]); isSelected(id) {
			queued = append(queued, Entry{id: id, length: binary.BigEndian.Uint32(value)}.newSummary())
		}
		return len(queued) < count
	})
	return queued, err
}

// ReplaceRepairs removes attempted from source's queue, except for postponed.
func (x *index) ReplaceRepairs(source int, attempted, postponed []*wire.ShardSummary) error {
	return x.writeRows(func(batch kv.Batch) {
		for _, segment := range attempted {
			batch.Delete(newRepairKey(source, codec.GetSegmentID(segment)))
		}
		putRepairs(batch, source, postponed)
	})
}
