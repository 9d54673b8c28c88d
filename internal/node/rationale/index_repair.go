package rationale

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/node/storage"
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

// partitionSegments sorts segments, and splits them by whether the index has an entry for them.
func (x *index) partitionSegments(segments []*wire.ShardSummary) (indexed []segmentID, missing []*wire.ShardSummary, err error) {
	slices.SortFunc(segments, func(a, b *wire.ShardSummary) int { return cmp.Compare(a.GetSegment(), b.GetSegment()) })
	keys := make([][]byte, len(segments))
	for position, segment := range segments {
		keys[position] = newShardKey(getSegmentID(segment))
	}
	var isIndexed []bool
	err = x.useStore(func(store *storage.Database) error {
		isIndexed, err = store.ContainsKeys(keys)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	for position, segment := range segments {
		if isIndexed[position] {
			indexed = append(indexed, getSegmentID(segment))
		} else {
			missing = append(missing, segment)
		}
	}
	return indexed, missing, nil
}

// queueMissing queues the segments of page that have no entry, and saves the cursor of page.
func (x *index) queueMissing(source int, page *wire.ListShardsResponse) error {
	_, missing, err := x.partitionSegments(page.GetSegments())
	if err != nil {
		return err
	}
	return x.writeRows(func(batch kv.Batch) {
		for _, segment := range missing {
			batch.Put(newRepairKey(source, getSegmentID(segment)), binary.BigEndian.AppendUint32(nil, segment.GetByteCount()))
		}
		batch.Put(newKey(prefixPeerCursor, byte(source)), page.GetCursor())
	})
}

// queueCorrupt queues a shard in the node's own queue. The entry stays, so the shard's root does.
func (x *index) queueCorrupt(self int, corrupt entry) error {
	return x.writeRows(func(batch kv.Batch) {
		batch.Put(newRepairKey(self, corrupt.id), binary.BigEndian.AppendUint32(nil, corrupt.length))
	})
}

// listRepairs returns one batch of source's queue that follows after, and the position of the
// next batch, which is nil at the end of the queue.
func (x *index) listRepairs(source int, after *segmentID) (queued []*wire.ShardSummary, next *segmentID, err error) {
	byteCount := 0
	err = x.scanRows(newLowerBound(after, prefixRepair, byte(source)), newKey(prefixRepair, byte(source)+1), func(key, value []byte) bool {
		id := parseSegmentID(key[2:])
		queued = append(queued, id.newSummary(value))
		if byteCount += int(queued[len(queued)-1].GetByteCount()); byteCount >= batchBytes/2 || len(queued) == maxBatchShards {
			next = &id
		}
		return next == nil
	})
	return queued, next, err
}

func (x *index) dequeueRepairs(source int, segments []segmentID) error {
	return x.writeRows(func(batch kv.Batch) {
		for _, id := range segments {
			batch.Delete(newRepairKey(source, id))
		}
	})
}
