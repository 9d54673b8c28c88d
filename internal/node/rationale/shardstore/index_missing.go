package shardstore

import (
	"bytes"
	"slices"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// resetMissing deletes what an earlier process has derived from its votes and files, since both may have changed.
func (x *index) resetMissing(self int) error {
	return x.writeRows(func(batch kv.Batch) {
		batch.DeleteRange(newKey(prefixMissing), newKey(prefixMissing+1))
		batch.DeleteRange(newKey(prefixRequired), newKey(prefixRequired+1))
		// Only earlier releases write these rows.
		batch.DeleteRange(newKey(prefixRepair, byte(self)), newKey(prefixRepair, byte(self)+1))
		batch.Delete(newKey(prefixVoteCursor))
	})
}

// markUnreadable records that the shard of unreadable is missing, and reports whether that is new. The entry
// stays, because the error may be transient.
func (x *index) markUnreadable(unreadable Entry) (isNew bool, err error) {
	encoded := unreadable.appendTo(nil)
	if previous, err := x.getValue(newMissingKey(unreadable.id)); err != nil || bytes.Equal(previous, encoded) {
		return false, err
	}
	return true, x.writeRows(func(batch kv.Batch) { batch.Put(newMissingKey(unreadable.id), encoded) })
}

// markMisplaced records that other shards of segments must replace the stored ones.
func (x *index) markMisplaced(segments []codec.SegmentID) error {
	if len(segments) == 0 {
		return nil
	}
	return x.writeRows(func(batch kv.Batch) {
		for _, id := range segments {
			batch.Put(newMissingKey(id), nil)
		}
	})
}

// AddMissing marks segments and their dictionaries as required, and those without an entry as missing.
func (x *index) AddMissing(segments []*wire.ShardSummary) error {
	dictionaries, err := x.markRequired(segments)
	if err == nil {
		_, err = x.markRequired(dictionaries)
	}
	return err
}

// markRequired marks segments as AddMissing does, and returns the dictionaries of those that have an entry.
func (x *index) markRequired(segments []*wire.ShardSummary) (dictionaries []*wire.ShardSummary, err error) {
	if len(segments) == 0 {
		return nil, nil
	}
	segments = slices.CompactFunc(slices.SortedFunc(slices.Values(segments), codec.CompareSummaries), (*wire.ShardSummary).EqualVT)
	entries, err := x.FindEntries(segments)
	if err != nil {
		return nil, err
	}
	err = x.writeRows(func(batch kv.Batch) {
		for index, segment := range segments {
			batch.Put(newRequiredKey(codec.GetSegmentID(segment)), []byte{1})
			if stored := entries[index]; stored == nil {
				batch.Put(newMissingKey(codec.GetSegmentID(segment)), nil)
			} else if stored.dictionaryNumber != 0 {
				dictionaries = append(dictionaries, &wire.ShardSummary{Author: stored.id.Author, Segment: stored.dictionaryNumber})
			}
		}
	})
	return dictionaries, err
}

func (x *index) IsRequired(id codec.SegmentID) (bool, error) {
	value, err := x.getValue(newRequiredKey(id))
	return value != nil, err
}

// RequireDictionary marks the dictionary of a required segment whose shard was stored after AddMissing. It
// reports whether that mark is new.
func (x *index) RequireDictionary(shard *wire.Shard) (isNew bool, err error) {
	if shard.GetDictionarySegment() == 0 {
		return false, nil
	}
	dictionary := &wire.ShardSummary{Author: shard.GetAuthor(), Segment: shard.GetDictionarySegment()}
	if isMarked, err := x.IsRequired(codec.GetSegmentID(dictionary)); isMarked || err != nil {
		return false, err
	}
	_, err = x.markRequired([]*wire.ShardSummary{dictionary})
	return true, err
}

// ListMissing returns up to count of the missing segments that follow after, which may be nil.
func (x *index) ListMissing(after *codec.SegmentID, count int) (missing []*wire.ShardSummary, err error) {
	err = x.scanRows(newLowerBound(after, prefixMissing), newKey(prefixMissing+1), func(key, _ []byte) bool {
		missing = append(missing, Entry{id: codec.ParseSegmentID(key[1:])}.newSummary())
		return len(missing) < count
	})
	return missing, err
}

// RemoveMissing removes resolved from the missing segments.
func (x *index) RemoveMissing(resolved []codec.SegmentID) error {
	return x.writeRows(func(batch kv.Batch) {
		for _, id := range resolved {
			batch.Delete(newMissingKey(id))
		}
	})
}
