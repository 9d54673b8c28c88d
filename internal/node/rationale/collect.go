package rationale

import (
	"bytes"
	"context"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
)

const (
	// maxConcurrentFetches leaves room for a peer's other streams in transport.MaxReplicaStreams.
	maxConcurrentFetches = 3
	// maxFetchBytes bounds the shards that one collection takes from one holder.
	maxFetchBytes = 2 * batchBytes
)

// collectRequest describes one call of collectShards.
type collectRequest struct {
	segments []*wire.ShardSummary
	// holders are asked in this order: firstCount at once, then as many as are needed, and after
	// hedgeDelay all.
	holders    []int
	firstCount int
	hedgeDelay time.Duration
	// retryInterval, unless it is 0, is the pause after which a needed holder whose call has failed is asked again.
	retryInterval time.Duration
	// spareCount is the number of shards that a set needs beyond those that rebuild its segment.
	spareCount int
	// reportQuorum, if set, is called when the calls to a quorum have ended. Faulty holders can delay that
	// by hedgeDelay at most.
	reportQuorum func()
	// decode receives each shard set that suffices for its code, and reports whether it is usable.
	decode func(set []*wire.Shard) bool
}

// holderAnswer holds a holder's verified shards of a prefix of the requested segments. A nil
// element means that the holder has no valid shard.
type holderAnswer struct {
	holder int
	shards []*wire.Shard
}

// collection gathers the shards of one segment.
type collection struct {
	shards      []*wire.Shard
	answerCount int
	// largestSet is the largest shard set, which has largestSetSize shards.
	largestSet     []*wire.Shard
	largestSetSize int
	// missingCount is the smallest number of further shards that could complete a set, also a new one.
	// It is negative if a set has spare shards.
	missingCount int
	isComplete   bool
}

func (s *Service) newCollection() collection {
	return collection{shards: make([]*wire.Shard, len(s.peers)), missingCount: s.coder.base.dataShardCount}
}

// isSettled reports whether the holders that did not answer could not change the result.
func (c *collection) isSettled() bool {
	return c.isComplete || len(c.shards)-c.answerCount < c.missingCount
}

// addShard returns the shard set to which shard belongs, and its size.
func (c *collection) addShard(holder int, shard *wire.Shard) (set []*wire.Shard, setSize int) {
	c.shards[holder] = shard
	set = make([]*wire.Shard, len(c.shards))
	for index, other := range c.shards {
		if other != nil && other.GetDataShardCount() == shard.GetDataShardCount() && bytes.Equal(other.GetRoot(), shard.GetRoot()) {
			set[index] = other
			setSize++
		}
	}
	if setSize > c.largestSetSize {
		c.largestSet, c.largestSetSize = set, setSize
	}
	return set, setSize
}

// collectShards asks further holders as answers fail or are late, until
// every segment is settled, all holders have answered or ctx ends.
func (s *Service) collectShards(ctx context.Context, request collectRequest) []collection {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	collections := make([]collection, len(request.segments))
	for index := range collections {
		collections[index] = s.newCollection()
	}
	unasked := request.holders
	answers := make(chan holderAnswer, len(unasked))
	pauses := make([]time.Duration, len(s.peers))
	hedge := time.After(request.hedgeDelay)
	minPendingCount, pendingCount, endedCount := 1, 0, 0
	for neededCount := max(request.firstCount, s.coder.base.dataShardCount); neededCount > 0; {
		for ; len(unasked) > 0 && pendingCount < max(neededCount, minPendingCount); pendingCount++ {
			holder := unasked[0]
			unasked = unasked[1:]
			go func() {
				if delay.Sleep(ctx, pauses[holder]) {
					answers <- holderAnswer{holder, s.fetchShards(ctx, holder, request.segments)}
				}
			}()
		}
		if pendingCount == 0 {
			break
		}
		select {
		case answer := <-answers:
			if pendingCount--; len(answer.shards) == 0 && request.retryInterval > 0 {
				unasked, pauses[answer.holder] = append(unasked, answer.holder), request.retryInterval
			}
			if endedCount++; endedCount == s.membership.Load().GetQuorum() && request.reportQuorum != nil {
				request.reportQuorum()
			}
			neededCount = s.applyAnswer(collections, answer, &request)
		case <-hedge:
			minPendingCount = len(s.peers)
		case <-ctx.Done():
			return collections
		}
	}
	return collections
}

// applyAnswer returns the number of further answers that the collections need at least.
func (s *Service) applyAnswer(collections []collection, answer holderAnswer, request *collectRequest) (neededCount int) {
	for index := range collections {
		current := &collections[index]
		if index < len(answer.shards) && !current.isComplete {
			current.answerCount++
			if shard := answer.shards[index]; shard != nil {
				set, setSize := current.addShard(answer.holder, shard)
				missingCount := s.coder.getCode(shard).dataShardCount - setSize
				current.missingCount = min(current.missingCount, missingCount)
				current.isComplete = missingCount == -request.spareCount && request.decode(set)
			}
		}
		if !current.isSettled() {
			neededCount = max(neededCount, 1, current.missingCount)
		}
	}
	return neededCount
}

// fetchShards returns the shards of a holderAnswer.
func (s *Service) fetchShards(ctx context.Context, holder int, segments []*wire.ShardSummary) (shards []*wire.Shard) {
	defer s.peers[holder].recordFetch(time.Now())
	for byteCount := 0; len(shards) < len(segments) && byteCount < maxFetchBytes; {
		batch, err := s.fetchBatch(ctx, holder, segments[len(shards):])
		if err != nil || len(batch.GetShards()) == 0 || len(batch.GetShards()) > len(segments)-len(shards) {
			break
		}
		for _, shard := range batch.GetShards() {
			byteCount += shard.SizeVT()
			if getSegmentID(shard) != getSegmentID(segments[len(shards)]) || s.coder.checkShard(shard, holder) != nil {
				shard = nil
			}
			shards = append(shards, shard)
		}
	}
	return shards
}

func (s *Service) fetchBatch(ctx context.Context, holder int, segments []*wire.ShardSummary) (*wire.ShardBatch, error) {
	if holder == s.config.Self {
		return s.readLocalShards(segments)
	}
	fetches := s.peers[holder].fetches
	if err := fetches.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer fetches.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client := rpc.NewShardServiceClient(s.links.Get(holder).Connection)
	stream, err := client.FetchShards(ctx, &wire.FetchShardsRequest{Segments: segments})
	if err != nil {
		return nil, err
	}
	var received reusableBatch
	return &received.ShardBatch, stream.RecvMsg(&received)
}
