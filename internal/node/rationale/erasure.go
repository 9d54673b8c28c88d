package rationale

import (
	"context"
	"errors"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// EraseReplies returns once none of this node's files holds a part of the replies, which must be of the segment id. The
// segment's other replies stay readable throughout. After an error that wraps retrieval.ErrNoQuorum, the caller must repeat it.
func (s *Service) EraseReplies(ctx context.Context, id codec.SegmentID, replies []codec.ErasedReply) error {
	if id.Number < s.view.GetRetentionCutoff() || !s.view.GetHolders().Voters.Contains(s.view.Self) {
		return s.store.EraseRecords(id, true)
	}
	segment, err := s.retriever.RetrieveSegment(ctx, id)
	if errors.Is(err, retrieval.ErrUnavailable) && !errors.Is(err, retrieval.ErrNoQuorum) {
		return s.eraseUnreadableSegment(ctx, id, segment.UnavailableID)
	} else if err != nil {
		return err
	}
	// Without a change, the peers have rewritten the segment, or a faulty vote has named a reply that it lacks.
	remaining, isChanged := codec.RemoveReplies(segment.Texts, replies)
	if !isChanged && !segment.IsRewritten {
		return nil
	}
	shard := segment.Layout.EncodeRewritten(id, remaining, segment.Layout.GetShardIndex(s.view.Self))
	if shard != nil {
		if err := s.store.ReplaceShard(shard); err != nil {
			return err
		}
	}
	return s.store.EraseRecords(id, shard == nil)
}

// eraseUnreadableSegment removes this node's shard, which still holds a part of the segment, once it can be of no use to the other replies.
func (s *Service) eraseUnreadableSegment(ctx context.Context, id codec.SegmentID, unavailableID *codec.SegmentID) error {
	own, err := s.store.FindEntries([]*wire.ShardSummary{{Author: id.Author, Segment: id.Number}})
	if err != nil {
		return err
	}
	if own[0] != nil && unavailableID != nil && !s.retriever.IsSegmentLost(ctx, *unavailableID) {
		return retrieval.ErrHoldersUnreachable
	}
	return s.store.EraseRecords(id, true)
}
