package shardstore

import (
	"slices"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ReplaceShard stores shard even if its segment is stored with another root. EraseRecords removes the earlier record.
func (s *Store) ReplaceShard(shard *wire.Shard) error {
	return s.runOnWriter(func() error {
		return s.commitGroup([]appendRequest{{shards: []*wire.Shard{shard}, result: make(chan []bool, 1), replacesRoot: true}})
	})
}

// EraseRecords overwrites the superseded records of a segment, and with includesCurrent also the current one.
func (s *Store) EraseRecords(id codec.SegmentID, includesCurrent bool) error {
	return s.runOnWriter(func() error {
		var records []Entry
		prefix := id.AppendTo(newKey(prefixSuperseded))
		err := s.scanRows(prefix, append(slices.Clone(prefix), 0xff), func(_, value []byte) bool {
			records = append(records, parseEntry(id, value))
			return true
		})
		if err != nil {
			return err
		}
		if current, exists, err := s.findEntry(id); err != nil {
			return err
		} else if exists && includesCurrent {
			records = append(records, current)
		}
		for _, record := range records {
			// The writer would write the last page of its file again.
			if s.writer != nil && s.writer.end.file == record.file {
				if err := s.finishFile(); err != nil {
					return err
				}
			}
			if err := s.eraseRecords(record.file, []Entry{record}); err != nil {
				return err
			}
		}
		if records == nil {
			return nil
		}
		if err := s.removeEntries(records); err != nil {
			return err
		}
		return s.syncRows()
	})
}

// listSuperseded returns the records that entries supersede, which may be earlier elements of entries.
func (x *index) listSuperseded(entries []Entry) (superseded []Entry, err error) {
	entries = slices.SortedStableFunc(slices.Values(entries), func(a, b Entry) int { return a.id.CompareTo(b.id) })
	segments := make([]*wire.ShardSummary, len(entries))
	for index, added := range entries {
		segments[index] = added.newSummary()
	}
	indexed, err := x.FindEntries(segments)
	for index, previous := range indexed {
		if index > 0 && entries[index-1].id == entries[index].id {
			previous = &entries[index-1]
		}
		if previous != nil && previous.position != entries[index].position {
			superseded = append(superseded, *previous)
		}
	}
	return superseded, err
}

func newSupersededKey(record Entry) []byte {
	return record.appendTo(record.id.AppendTo(newKey(prefixSuperseded)))
}
