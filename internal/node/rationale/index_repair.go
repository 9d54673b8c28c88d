package rationale

import (
	"encoding/binary"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (x *index) getPeerCursor(source int) ([]byte, error) {
	return x.getValue(newKey(prefixPeerCursor, byte(source)))
}

func (x *index) getScrubCursor() (*segmentID, error) {
	value, err := x.getValue(newKey(prefixScrubCursor))
	if value == nil {
		return nil, err
	}
	return new(parseSegmentID(value)), nil
}

func (x *index) setScrubCursor(cursor *segmentID) error {
	return x.writeRows(func(batch kv.Batch) {
		if cursor == nil {
			batch.Delete(newKey(prefixScrubCursor))
		} else {
			batch.Put(newKey(prefixScrubCursor), cursor.appendTo(nil))
		}
	})
}

// savePage queues the postponed segments of a page of source, together with the page's cursor.
func (x *index) savePage(source int, cursor []byte, postponed []*wire.ShardSummary) error {
	return x.writeRows(func(batch kv.Batch) {
		putRepairs(batch, source, postponed)
		batch.Put(newKey(prefixPeerCursor, byte(source)), cursor)
	})
}

func putRepairs(batch kv.Batch, source int, segments []*wire.ShardSummary) {
	for _, segment := range segments {
		batch.Put(newRepairKey(source, getSegmentID(segment)), binary.BigEndian.AppendUint32(nil, segment.GetByteCount()))
	}
}

// listRepairs returns up to count selected segments of source's queue that follow after, which may be nil.
func (x *index) listRepairs(source int, after *segmentID, count int, isSelected func(segmentID) bool) (queued []*wire.ShardSummary, err error) {
	err = x.scanRows(newLowerBound(after, prefixRepair, byte(source)), newKey(prefixRepair, byte(source)+1), func(key, value []byte) bool {
		if id := parseSegmentID(key[2:]); isSelected(id) {
			queued = append(queued, entry{id: id, length: binary.BigEndian.Uint32(value)}.newSummary())
		}
		return len(queued) < count
	})
	return queued, err
}

// replaceRepairs removes attempted from source's queue, except for postponed.
func (x *index) replaceRepairs(source int, attempted, postponed []*wire.ShardSummary) error {
	return x.writeRows(func(batch kv.Batch) {
		for _, segment := range attempted {
			batch.Delete(newRepairKey(source, getSegmentID(segment)))
		}
		putRepairs(batch, source, postponed)
	})
}
