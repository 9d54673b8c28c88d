package rationale

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// maxCandidatesPerPass bounds the segments of one author in a call of EraseTaggedReplies.
	maxCandidatesPerPass = 64
	// candidateRetryDelay follows a failure, so that the unreadable segments of a faulty author take little of the eraser's time.
	candidateRetryDelay = 30 * time.Second
)

// candidateCursor is the position of EraseTaggedReplies in the erasure candidates of one author.
type candidateCursor struct {
	nextNumber uint64
	retryTime  time.Time
}

// AddErasedHistory makes EraseReplies and EraseTaggedReplies remove every tagged reply on the history of originalID that was
// sealed from first until end, also from a shard that arrives later.
func (s *Service) AddErasedHistory(originalID string, first, end time.Time) error {
	if codec.ConvertToSegmentNumber(end) <= s.view.GetRetentionCutoff() {
		return nil
	}
	return s.store.AddErasedHistory(codec.ComputeHistoryHash(originalID), codec.ConvertToSegmentNumber(first), codec.ConvertToSegmentNumber(end))
}

// EraseTaggedReplies makes one pass over the segments that may hold replies on erased histories which no vote has named. The caller
// must repeat it regularly, and never concurrently with itself or EraseReplies. postponed is the cause of one failure that a later pass may overcome.
func (s *Service) EraseTaggedReplies(ctx context.Context) (postponed, err error) {
	for author := range s.candidateCursors {
		cursor := &s.candidateCursors[author]
		if !s.IsHolder() || time.Now().Before(cursor.retryTime) {
			continue
		}
		candidates, err := s.store.ListErasureCandidates(codec.SegmentID{Number: cursor.nextNumber, Author: uint32(author)}, maxCandidatesPerPass)
		if err != nil {
			return nil, err
		}
		cursor.nextNumber = 0
		for _, id := range candidates {
			if err := s.eraseCandidate(ctx, id); errors.Is(err, retrieval.ErrNoQuorum) || errors.Is(err, retrieval.ErrUnavailable) {
				postponed = fmt.Errorf("segment %d of replica %d: %w", id.Number, id.Author, err)
				*cursor = candidateCursor{id.Number + 1, time.Now().Add(candidateRetryDelay)}
				break
			} else if err != nil {
				return nil, err
			}
		}
	}
	return postponed, nil
}

// eraseCandidate keeps the shard of an unreadable segment. Only its tags prove that it holds an erased reply, and without a vote
// its dispersal may still be counting this shard for the other replies.
func (s *Service) eraseCandidate(ctx context.Context, id codec.SegmentID) error {
	own, err := s.store.FindEntries([]*wire.ShardSummary{{Author: id.Author, Segment: id.Number}})
	if err != nil {
		return err
	}
	if own[0] != nil && id.Number >= s.view.GetRetentionCutoff() {
		segment, err := s.retrieveAnyVersion(ctx, id)
		if err == nil {
			err = s.rewriteSegment(ctx, id, segment, nil, true)
		}
		if err != nil {
			return err
		}
	}
	return s.store.RemoveErasureCandidate(id)
}

// retrieveAnyVersion is retrieval.Retriever.RetrieveSegment that also succeeds if no version has enough holders, and the tags prove
// that the rewritten shard of one holder has all replies that are not erased.
func (s *Service) retrieveAnyVersion(ctx context.Context, id codec.SegmentID) (retrieval.Segment, error) {
	segment, err := s.retriever.RetrieveSegment(ctx, id)
	if !errors.Is(err, retrieval.ErrUnavailable) {
		return segment, err
	}
	for version := range segment.SingleVersions {
		erasedTags, keptTags, err := s.splitErasedTags(version.Tags)
		if err != nil {
			return version, err
		}
		if version.Texts = codec.SelectTaggedReplies(version.Texts, keptTags, erasedTags); version.Texts != nil {
			return version, nil
		}
	}
	return segment, err
}

// splitErasedTags divides tags into those of erased histories and the others.
func (s *Service) splitErasedTags(tags []codec.ReplyTag) (erased, kept []codec.ReplyTag, err error) {
	for _, tag := range tags {
		if isErased, err := s.store.IsHistoryErased(tag.History); err != nil {
			return nil, nil, err
		} else if isErased {
			erased = append(erased, tag)
		} else {
			kept = append(kept, tag)
		}
	}
	return erased, kept, nil
}
