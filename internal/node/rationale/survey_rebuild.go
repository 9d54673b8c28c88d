package rationale

import (
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// missingShard is a shard that the node could not read.
type missingShard struct {
	segment    *wire.ShardSummary
	isRequired bool
	// unreadable is nil if the shard has no entry.
	unreadable *entry
	// needsRelay is set if the direct holders are not expected to complete the segment.
	needsRelay bool
}

// markPending withholds the all-clear until a later survey.
func (s *surveyor) markPending(author uint32) {
	s.pendingAuthors.Add(int(author))
	s.surveyedDamageCount.Store(nil)
}

// selectMissing reads the shards of segments, and returns those to download. It deletes the rows of those
// that are readable or expired.
func (s *surveyor) selectMissing(segments []*wire.ShardSummary) (missing []missingShard, err error) {
	entries, err := s.store.index.findEntries(segments)
	if err != nil {
		return nil, err
	}
	var resolved []segmentID
	for next := 0; next < len(segments); {
		batch, err := s.readLocalShards(segments[next:])
		if err != nil {
			return nil, err
		}
		for _, shard := range batch.GetShards() {
			candidate, id := missingShard{segment: segments[next], unreadable: entries[next]}, getSegmentID(segments[next])
			candidate.needsRelay = s.needsRelay(candidate)
			next++
			if candidate.isRequired, err = s.store.index.isRequired(id); err != nil {
				return nil, err
			}
			if len(shard.GetData()) > 0 || id.number < s.getRetentionCutoff() {
				if resolved, err = append(resolved, id), s.requireVocabulary(candidate, shard); err != nil {
					return nil, err
				}
			} else if !s.deferToAuthor(candidate) {
				missing = append(missing, candidate)
			}
		}
	}
	return missing, s.store.index.writeRows(func(batch kv.Batch) {
		for _, id := range resolved {
			batch.Delete(newMissingKey(id))
		}
	})
}

// deferToAuthor reports whether the author is expected to deliver missing, which is then not downloaded.
func (s *surveyor) deferToAuthor(missing missingShard) bool {
	switch segment := missing.segment; {
	case missing.unreadable != nil:
		return false
	case s.isSealedWithin(segment, s.settings.pollInterval):
		// Under load some shard is always in transit. This process has never held it, so a quorum of other holders does.
		return true
	case missing.needsRelay && !s.hasSpareHolder():
		return false
	case missing.needsRelay, s.isInTransit(segment) && s.isSealedWithin(segment, maxBacklogPolls*s.settings.pollInterval):
		s.markPending(segment.GetAuthor())
		return true
	}
	return false
}

// requireVocabulary has a later survey cover the vocabulary of a shard that is no longer missing.
func (s *surveyor) requireVocabulary(resolved missingShard, shard *wire.Shard) error {
	if !resolved.isRequired {
		return nil
	}
	isNew, err := s.store.index.requireVocabulary(shard)
	if isNew {
		s.markPending(shard.GetAuthor())
	}
	return err
}

// rebuildMissing stores each missing shard that its collection yields. It marks the author of any other
// required one as pending, unless the segment is lost or the author has coded it wrongly.
func (s *surveyor) rebuildMissing(missing []missingShard, collections []collection) (isStored []bool, err error) {
	segments := make([]*wire.ShardSummary, len(missing))
	for index := range missing {
		segments[index] = missing[index].segment
	}
	// An author or a repairer may have supplied a shard during the download.
	entries, err := s.store.index.findEntries(segments)
	if err != nil || len(missing) == 0 {
		return nil, err
	}
	var rebuilt []*wire.Shard
	coder, isStored := newCoder(len(s.peers), true), make([]bool, len(missing))
	for index, candidate := range missing {
		result, author, current := &collections[index], candidate.segment.GetAuthor(), entries[index]
		isStored[index] = current != nil && (candidate.unreadable == nil || *current != *candidate.unreadable)
		isDecodable := result.missingCount <= 0
		if !isStored[index] && !isDecodable && result.isSettled() {
			continue
		}
		// An unreadable shard is already charged to its author's quota.
		if isStored[index] || !isDecodable || current == nil && !s.hasRepairQuota(s.config.Self, author) {
			if candidate.isRequired {
				s.markPending(author)
			}
		} else if shard, err := coder.rebuildShard(result.largestSet, s.config.Self); err == nil {
			if err := s.requireVocabulary(candidate, shard); err != nil {
				return nil, err
			}
			rebuilt, isStored[index] = append(rebuilt, shard), true
		}
	}
	if len(rebuilt) == 0 {
		return isStored, nil
	}
	// Later batches may lack shards too.
	s.surveyedDamageCount.Store(nil)
	if _, err := s.store.appendShards(rebuilt); err != nil {
		return nil, err
	}
	s.hasRebuilt = true
	s.logRebuildProgress()
	return isStored, nil
}
