package rationale

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/repair"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// StalledErasureError is a retrieval.ErrHoldersUnreachable that no repetition ends while the holders answer as they do.
type StalledErasureError struct {
	repair.Unresolved
	silentHolders replicaset.Set
}

func (e StalledErasureError) Error() string {
	return fmt.Sprintf("the segment has too few holders for its rewrite; replicas %v do not answer, and replicas %v have rewritten it",
		e.silentHolders.ListReplicas(), e.UnreplicatedHolders.ListReplicas())
}

func (StalledErasureError) Unwrap() error { return retrieval.ErrHoldersUnreachable }

// EraseReplies returns once none of this node's files holds a part of the replies, which must be of the segment id. The
// segment's other replies stay readable throughout. After an error that wraps retrieval.ErrNoQuorum, the caller must repeat it.
func (s *Service) EraseReplies(ctx context.Context, id codec.SegmentID, replies []codec.ErasedReply) error {
	if id.Number < s.view.GetRetentionCutoff() || !s.IsHolder() {
		return s.store.EraseRecords(id, true)
	}
	own, err := s.store.FindEntries([]*wire.ShardSummary{{Author: id.Author, Segment: id.Number}})
	if err != nil {
		return err
	}
	hasShard := own[0] != nil
	segment, err := s.retrieveAnyVersion(ctx, id)
	if errors.Is(err, retrieval.ErrHoldersUnreachable) || errors.Is(err, retrieval.ErrUnavailable) && !errors.Is(err, retrieval.ErrNoQuorum) {
		return s.eraseUnreadableSegment(ctx, id, segment.UnavailableID, hasShard)
	} else if err != nil {
		return err
	}
	if err := s.rewriteSegment(ctx, id, segment, replies, hasShard); err != nil {
		return err
	}
	return s.store.RemoveErasureCandidate(id)
}

// rewriteSegment replaces this node's shard with one that lacks replies, and all replies with the tag of an erased history.
func (s *Service) rewriteSegment(ctx context.Context, id codec.SegmentID, segment retrieval.Segment, replies []codec.ErasedReply, hasShard bool) error {
	erasedTags, _, err := s.splitErasedTags(segment.Tags)
	if err != nil {
		return err
	}
	for _, tag := range erasedTags {
		replies = append(slices.Clip(replies), tag.GetErasedReply())
	}
	// Without a change, the peers have rewritten the segment, or a faulty vote has named a reply that it lacks.
	remaining, isChanged := codec.RemoveReplies(segment.Texts, replies)
	if !isChanged && !segment.IsRewritten {
		return nil
	}
	shard := segment.Layout.EncodeRewritten(id, remaining, segment.Layout.GetShardIndex(s.view.Self), segment.Tags...)
	if shard != nil {
		if hasShard && !segment.IsRewritten {
			if err := s.checkVersionSurvives(ctx, id, segment.DataShardCount); err != nil {
				return err
			}
		}
		if err := s.store.ReplaceShard(shard); err != nil {
			return err
		}
	}
	return s.store.EraseRecords(id, shard == nil)
}

// checkVersionSurvives returns nil if the segment has so many holders that the original or the rewritten version has enough of them at
// every step. The voters without a shard store the rewritten one first, and so supply the others.
//
// After a shrink, or in the high-rate code, that takes more than a quorum. Such an erasure waits with the original
// intact, and does not prevent the change of the voters that replaces the missing holders.
func (s *Service) checkVersionSurvives(ctx context.Context, id codec.SegmentID, dataShardCount int) error {
	requiredCount := dataShardCount + s.view.GetFaultLimit()
	switch survey := s.retriever.SurveySegment(ctx, id, requiredCount); {
	case survey.CountHolders() >= requiredCount:
		return nil
	case survey.CountHolders() >= s.view.GetQuorum():
		return StalledErasureError{silentHolders: survey.ListSilentHolders()}
	default:
		return fmt.Errorf("%d voters have shown a shard, and a rewrite requires %d: %w", survey.CountHolders(), requiredCount, retrieval.ErrNoQuorum)
	}
}

// eraseUnreadableSegment removes this node's shard, which still holds a part of the segment, once it can be of no use to the other replies.
func (s *Service) eraseUnreadableSegment(ctx context.Context, id codec.SegmentID, unavailableID *codec.SegmentID, hasShard bool) error {
	if unavailableID != nil {
		if err := s.checkSegmentIsLost(ctx, *unavailableID, hasShard); err != nil {
			return err
		}
	}
	return s.store.EraseRecords(id, true)
}

// checkSegmentIsLost returns nil if no holder except the author can have what completes the segment. An ErrUnavailable proves
// less: during an erasure, stopped or faulty holders can hide each version for a time. The author is not awaited, because
// a segment depends on it only if it is faulty or more than f nodes are, and it could otherwise prevent the erasure.
func (s *Service) checkSegmentIsLost(ctx context.Context, id codec.SegmentID, hasShard bool) error {
	survey := s.retriever.SurveySegment(ctx, id, math.MaxInt)
	if survey.AnswerCount < s.view.GetQuorum() || survey.MissingCount <= 0 {
		return retrieval.ErrNoQuorum
	}
	author := replicaset.New(int(id.Author))
	silent, rewritten := survey.ListSilentHolders()&^author, survey.ListRewrittenHolders()
	// A node without a shard waits only while it could rebuild one later.
	if rewritten&^author != 0 || hasShard && silent != 0 || silent.Count() >= survey.MissingCount {
		return StalledErasureError{repair.Unresolved{Authors: author, UnreplicatedHolders: rewritten}, silent}
	}
	return nil
}
