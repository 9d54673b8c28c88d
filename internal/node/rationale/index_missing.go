package rationale

import (
	"bytes"
	"slices"

	"github.com/lorvane/quorate/internal/core/kv"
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
func (x *index) markUnreadable(unreadable entry) (isNew bool, err error) {
	encoded := unreadable.appendTo(nil)
	if previous, err := x.getValue(newMissingKey(unreadable.id)); err != nil || bytes.Equal(previous, encoded) {
		return false, err
	}
	return true, x.writeRows(func(batch kv.Batch) { batch.Put(newMissingKey(unreadable.id), encoded) })
}

// addMissing marks the segments of page and their vocabularies as required, and those without an entry as missing.
func (x *index) addMissing(page VotedSegments) error {
	vocabularies, err := x.markRequired(page.Segments)
	if err == nil {
		_, err = x.markRequired(vocabularies)
	}
	return err
}

// markRequired marks segments as addMissing does, and returns the vocabularies of those that have an entry.
func (x *index) markRequired(segments []*wire.ShardSummary) (vocabularies []*wire.ShardSummary, err error) {
	if len(segments) == 0 {
		return nil, nil
	}
	segments = slices.CompactFunc(slices.SortedFunc(slices.Values(segments), compareSummaries), (*wire.ShardSummary).EqualVT)
	entries, err := x.findEntries(segments)
	if err != nil {
		return nil, err
	}
	err = x.writeRows(func(batch kv.Batch) {
		for index, segment := range segments {
			batch.Put(newRequiredKey(getSegmentID(segment)), []byte{1})
			if stored := entries[index]; stored == nil {
				batch.Put(newMissingKey(getSegmentID(segment)), nil)
			} else if stored.vocabularyNumber != 0 {
				vocabularies = append(vocabularies, &wire.ShardSummary{Author: stored.id.author, Segment: stored.vocabularyNumber})
			}
		}
	})
	return vocabularies, err
}

func (x *index) isRequired(id segmentID) (bool, error) {
	value, err := x.getValue(newRequiredKey(id))
	return value != nil, err
}

// requireVocabulary marks the vocabulary of a required segment whose shard was stored after addMissing. It
// reports whether that mark is new.
func (x *index) requireVocabulary(shard *wire.Shard) (isNew bool, err error) {
	if shard.GetVocabularySegment() == 0 {
		return false, nil
	}
	vocabulary := &wire.ShardSummary{Author: shard.GetAuthor(), Segment: shard.GetVocabularySegment()}
	if isMarked, err := x.isRequired(getSegmentID(vocabulary)); isMarked || err != nil {
		return false, err
	}
	_, err = x.markRequired([]*wire.ShardSummary{vocabulary})
	return true, err
}

// listMissing returns up to count of the missing segments that follow after, which may be nil.
func (x *index) listMissing(after *segmentID, count int) (missing []*wire.ShardSummary, err error) {
	err = x.scanRows(newLowerBound(after, prefixMissing), newKey(prefixMissing+1), func(key, _ []byte) bool {
		missing = append(missing, entry{id: parseSegmentID(key[1:])}.newSummary())
		return len(missing) < count
	})
	return missing, err
}
