package repair

import (
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// missingShard is a shard that the node could not read.
type missingShard struct {
	segment    *wire.ShardSummary
	isRequired bool
	// unreadable is the entry of an unreadable or a misplaced shard, and nil if the shard has none.
	unreadable *shardstore.Entry
	// needsRelay is set if the direct holders are not expected to complete the segment.
	needsRelay bool
}

// markPending keeps the redundancy unverified until a later scan.
func (s *scanner) markPending(author uint32) {
	s.pendingAuthors.Add(int(author))
	s.coverage.Store(nil)
}

// markUnresolved is markPending for a segment whose shard a repeated scan would not rebuild.
func (s *scanner) markUnresolved(author uint32) {
	s.unresolved.Authors.Add(int(author))
	s.coverage.Store(nil)
}

// selectMissing reads the shards of segments, and returns those to download. It deletes the rows of those
// that are readable or expired.
func (s *scanner) selectMissing(segments []*wire.ShardSummary) (missing []missingShard, err error) {
	entries, err := s.store.FindEntries(segments)
	if err != nil {
		return nil, err
	}
	var resolved []codec.SegmentID
	for next := 0; next < len(segments); {
		batch, err := s.store.ReadBatch(segments[next:], s.GetRetentionCutoff())
		if err != nil {
			return nil, err
		}
		for _, shard := range batch.GetShards() {
			candidate, id := missingShard{segment: segments[next], unreadable: entries[next]}, codec.GetSegmentID(segments[next])
			candidate.needsRelay = s.needsRelay(candidate)
			next++
			if candidate.isRequired, err = s.store.IsRequired(id); err != nil {
				return nil, err
			}
			if len(shard.GetData()) > 0 && !s.GetHolders().IsMisplaced(shard, s.Self) || id.Number < s.GetRetentionCutoff() {
				if resolved, err = append(resolved, id), s.requireDictionary(candidate, shard); err != nil {
					return nil, err
				}
			} else if !s.deferToAuthor(candidate) {
				missing = append(missing, candidate)
			}
		}
	}
	return missing, s.store.RemoveMissing(resolved)
}

// deferToAuthor reports whether the author is expected to deliver missing, which is then not downloaded.
func (s *scanner) deferToAuthor(missing missingShard) bool {
	switch segment := missing.segment; {
	case missing.unreadable != nil, s.verification != nil && !missing.needsRelay:
		return false
	case s.verification == nil && s.isSealedWithin(segment, s.config.PollInterval):
		// Under load some shard is always in transit. This process has never held it, so a quorum of other holders does.
		return true
	case missing.needsRelay && !s.hasSpareHolder():
		return false
	case missing.needsRelay, s.isInTransit(segment) && s.isSealedWithin(segment, maxBacklogPolls*s.config.PollInterval):
		s.markPending(segment.GetAuthor())
		return true
	}
	return false
}

// requireDictionary has a later scan cover the dictionary of a shard that is no longer missing.
func (s *scanner) requireDictionary(resolved missingShard, shard *wire.Shard) error {
	if !resolved.isRequired {
		return nil
	}
	isNew, err := s.store.RequireDictionary(shard)
	if isNew {
		s.markPending(shard.GetAuthor())
	}
	return err
}

// rebuildMissing stores each missing shard that its collection yields. It marks the author of any other
// required one as pending or unresolved, unless the segment is lost or the author has coded it wrongly.
func (s *scanner) rebuildMissing(missing []missingShard, collections []retrieval.Collection) (isStored []bool, err error) {
	segments := make([]*wire.ShardSummary, len(missing))
	for index := range missing {
		segments[index] = missing[index].segment
	}
	// An author or a repairer may have supplied a shard during the download.
	entries, err := s.store.FindEntries(segments)
	if err != nil || len(missing) == 0 {
		return nil, err
	}
	var rebuilt []*wire.Shard
	rebuilder, isStored := s.NewRebuilder(), make([]bool, len(missing))
	for index, candidate := range missing {
		result, author, current := &collections[index], candidate.segment.GetAuthor(), entries[index]
		isStored[index] = current != nil && (candidate.unreadable == nil || *current != *candidate.unreadable)
		isDecodable := result.MissingCount <= 0
		if !isStored[index] && !isDecodable && candidate.isRequired {
			s.unresolved.UnreplicatedHolders |= result.ListRewrittenHolders()
		}
		if !isStored[index] && !isDecodable && result.IsSettled() {
			continue
		}
		// An unreadable shard is already charged to its author's quota.
		if isStored[index] || !isDecodable || current == nil && !s.hasRepairQuota(s.Self, author) {
			switch {
			case !candidate.isRequired:
			case isStored[index] || !isDecodable && result.AnswerCount < s.GetQuorum():
				s.markPending(author)
			default:
				s.markUnresolved(author)
			}
		} else if shard, err := rebuilder.RebuildShard(result.LargestSet); err == nil {
			if err := s.requireDictionary(candidate, shard); err != nil {
				return nil, err
			}
			rebuilt, isStored[index] = append(rebuilt, shard), true
		}
	}
	if len(rebuilt) == 0 {
		return isStored, nil
	}
	// Later batches may lack shards too.
	s.coverage.Store(nil)
	if _, err := s.store.AppendShards(rebuilt); err != nil {
		return nil, err
	}
	s.hasRebuilt = true
	s.logRebuildProgress()
	return isStored, nil
}
