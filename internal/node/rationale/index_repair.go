package rationale

import (
	"encoding/binary"
	"slices"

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

// queueCorrupt queues a shard in the node's own queue. The entry stays, so the shard's root does.
func (x *index) queueCorrupt(self int, corrupt entry) error {
	return x.writeRows(func(batch kv.Batch) {
		batch.Put(newRepairKey(self, corrupt.id), binary.BigEndian.AppendUint32(nil, corrupt.length))
		batch.Put(newMissingKey(corrupt.id), nil)
	})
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

func (x *index) getVoteCursor() (uint64, error) {
	value, err := x.getValue(newKey(prefixVoteCursor))
	if value == nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), nil
}

// addMissing records the segments of page that have no entry, together with the page's cursor.
func (x *index) addMissing(page VotedSegments) error {
	slices.SortFunc(page.Segments, compareSummaries)
	entries, err := x.findEntries(page.Segments)
	if err != nil {
		return err
	}
	return x.writeRows(func(batch kv.Batch) {
		for index, segment := range page.Segments {
			if entries[index] == nil {
				batch.Put(newMissingKey(getSegmentID(segment)), nil)
			}
		}
		batch.Put(newKey(prefixVoteCursor), binary.BigEndian.AppendUint64(nil, page.Cursor))
	})
}

// listMissing returns up to count of the missing segments that follow after, which may be nil.
func (x *index) listMissing(after *segmentID, count int) (missing []*wire.ShardSummary, err error) {
	err = x.scanRows(newLowerBound(after, prefixMissing), newKey(prefixMissing+1), func(key, _ []byte) bool {
		missing = append(missing, entry{id: parseSegmentID(key[1:])}.newSummary())
		return len(missing) < count
	})
	return missing, err
}
