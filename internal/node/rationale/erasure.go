package rationale

import (
	"context"
	"errors"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
)

// EraseReplies returns once none of this node's files holds a part of the replies, which must be of the segment id. The
// segment's other replies stay readable throughout. After an error that wraps retrieval.ErrNoQuorum, the caller must repeat it.
func (s *Service) EraseReplies(ctx context.Context, id codec.SegmentID, replies []codec.ErasedReply) error {
	if id.Number < s.view.GetRetentionCutoff() || !s.view.GetHolders().Voters.Contains(s.view.Self) {
		return s.store.EraseRecords(id, true)
	}
	segment, err := s.retriever.RetrieveSegment(ctx, id)
	if errors.Is(err, retrieval.ErrUnavailable) && !errors.Is(err, retrieval.ErrNoQuorum) {
		// Nobody can read the other replies, but a shard still holds a part of the segment.
		return s.store.EraseRecords(id, true)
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
