package retrieval

import (
	"bytes"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	// maxConcurrentFetches leaves space for a peer's other streams in transport.MaxReplicaStreams.
	maxConcurrentFetches = 3
	// maxFetchBytes bounds the shards that one collection takes from one holder.
	maxFetchBytes = 2 * shardstore.BatchBytes
)

// Collector downloads and verifies the shards of segments. It is safe for concurrent use.
type Collector struct {
	*clusterview.View
	store   Store
	links   *transport.Links
	holders []*holderState
}

type holderState struct {
	// fetches bounds the calls to the holder.
	fetches   *semaphore.Weighted
	lastFetch atomic.Pointer[fetchRecord]
}

// NewCollector returns a collector that reads the node's own shards from store.
func NewCollector(view *clusterview.View, store Store, links *transport.Links) *Collector {
	s := &Collector{View: view, store: store, links: links}
	for range cluster.MaxReplicaCount {
		holder := &holderState{fetches: semaphore.NewWeighted(maxConcurrentFetches)}
		holder.lastFetch.Store(&fetchRecord{})
		s.holders = append(s.holders, holder)
	}
	return s
}

// CollectRequest describes one call of CollectShards.
type CollectRequest struct {
	Segments []*wire.ShardSummary
	// Holders are asked in this order: as many as are needed, and after HedgeDelay all.
	Holders    []int
	HedgeDelay time.Duration
	// RetryInterval, unless it is 0, is the pause after which a needed holder whose call has failed is asked again.
	RetryInterval time.Duration
	// SpareCount is the number of shards that a set needs beyond those that rebuild its segment.
	SpareCount int
	// ReportQuorum, if set, is called when the calls to a quorum have ended. Faulty holders can delay that
	// by HedgeDelay at most.
	ReportQuorum func()
	// Decode receives each shard set that suffices for its code, and reports whether it is usable.
	Decode func(set []*wire.Shard) bool
}

// holderAnswer holds a holder's verified shards of a prefix of the requested segments. A nil
// element means that the holder has no valid shard.
type holderAnswer struct {
	holder int
	shards []*wire.Shard
	// indexes holds the index of each of shards in its code.
	indexes []int
	// cutoff is the segment number below which the holder says that it has deleted all shards.
	cutoff uint64
}

// Collection gathers the shards of one segment.
type Collection struct {
	// Shards is indexed by holder.
	Shards []*wire.Shard
	// indexes holds the index of each of Shards in its code.
	indexes         [cluster.MaxReplicaCount]uint8
	AnswerCount     int
	answeredHolders replicaset.Set
	droppedCount    int
	self            int
	holders         *clusterview.Holders
	// LargestSet is a shard set that rebuilds the segment, or else the largest one. It comes from LargestSetSize holders.
	LargestSet     []*wire.Shard
	LargestSetSize int
	// MissingCount is the smallest number of further shards that could complete a set, also a new one.
	// It is negative if a set has spare shards.
	MissingCount int
	IsComplete   bool
}

// NewCollection returns an empty collection.
func (s *Collector) NewCollection() Collection {
	return s.newCollection(s.GetHolders())
}

func (s *Collector) newCollection(holders *clusterview.Holders) Collection {
	return Collection{Shards: make([]*wire.Shard, bits.Len64(uint64(holders.Voters))), self: s.Self, holders: holders, MissingCount: holders.FaultLimit + 1}
}

// IsSettled reports whether the holders that did not answer could not change the result.
func (c *Collection) IsSettled() bool {
	return c.IsComplete || c.holders.Voters.Count()-c.AnswerCount < c.MissingCount
}

// IsDropped reports whether more than f holders, and so an honest one, have deleted the segment by retention or eviction.
// This node may not have reached that cutoff yet.
func (c *Collection) IsDropped() bool { return c.droppedCount > c.holders.FaultLimit }

// CountHolders returns the number of voters that hold a shard of any version of the segment, or have dropped it.
func (c *Collection) CountHolders() int {
	count := c.droppedCount
	for _, shard := range c.Shards {
		if shard != nil {
			count++
		}
	}
	return count
}

// ListSilentHolders returns the voters that have not answered.
func (c *Collection) ListSilentHolders() replicaset.Set { return c.holders.Voters &^ c.answeredHolders }

// ListRewrittenHolders returns the holders that have answered with a rewritten shard.
func (c *Collection) ListRewrittenHolders() (holders replicaset.Set) {
	for holder, shard := range c.Shards {
		holders.SetMember(holder, codec.IsRewritten(shard))
	}
	return holders
}

// addShard returns the shard set to which shard belongs, and the number of further shards that it needs. The holders
// of a set must be more than the current f, so that faulty ones cannot forge a set in the layout of a smaller committee.
// The root of this node's own shard needs no other witness, unless an erasure has rewritten it.
func (c *Collection) addShard(holder int, shard *wire.Shard, shardIndex int) (set []*wire.Shard, missingCount int) {
	c.Shards[holder], c.indexes[holder] = shard, uint8(shardIndex)
	layout := c.holders.FindLayout(shard)
	set = make([]*wire.Shard, layout.ShardCount)
	var setHolders, setIndexes replicaset.Set
	for otherHolder, other := range c.Shards {
		if other != nil && other.GetLayoutEpoch() == shard.GetLayoutEpoch() && other.GetDataShardCount() == shard.GetDataShardCount() &&
			bytes.Equal(other.GetRoot(), shard.GetRoot()) {
			set[c.indexes[otherHolder]] = other
			setHolders.Add(otherHolder)
			setIndexes.Add(int(c.indexes[otherHolder]))
		}
	}
	missingCount = layout.GetCode(shard).DataShardCount - setIndexes.Count()
	if !setHolders.Contains(c.self) || codec.IsRewritten(shard) {
		missingCount = max(missingCount, c.holders.FaultLimit+1-setHolders.Count())
	}
	// A larger set must not replace one that rebuilds the segment.
	if missingCount <= 0 || c.MissingCount > 0 && setHolders.Count() > c.LargestSetSize {
		c.LargestSet, c.LargestSetSize = set, setHolders.Count()
	}
	c.MissingCount = min(c.MissingCount, missingCount)
	return set, missingCount
}

// CollectShards asks further holders as answers fail or are late, until
// every segment is settled, all holders have answered or ctx ends.
func (s *Collector) CollectShards(ctx context.Context, request CollectRequest) []Collection {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	collections, holders := make([]Collection, len(request.Segments)), s.GetHolders()
	for index := range collections {
		collections[index] = s.newCollection(holders)
	}
	unasked := slices.DeleteFunc(slices.Clone(request.Holders), func(holder int) bool { return !holders.Voters.Contains(holder) })
	answers := make(chan holderAnswer, len(unasked))
	pauses := make([]time.Duration, cluster.MaxReplicaCount)
	hedge := time.After(request.HedgeDelay)
	minPendingCount, pendingCount, endedCount := 1, 0, 0
	for neededCount := holders.FaultLimit + 1; neededCount > 0; {
		for ; len(unasked) > 0 && pendingCount < max(neededCount, minPendingCount); pendingCount++ {
			holder := unasked[0]
			unasked = unasked[1:]
			go func() {
				if delay.Sleep(ctx, pauses[holder]) {
					answers <- s.fetchShards(ctx, holders, holder, request.Segments)
				}
			}()
		}
		if pendingCount == 0 {
			break
		}
		select {
		case answer := <-answers:
			if pendingCount--; len(answer.shards) == 0 && request.RetryInterval > 0 {
				unasked, pauses[answer.holder] = append(unasked, answer.holder), request.RetryInterval
			}
			if endedCount++; endedCount == holders.Quorum && request.ReportQuorum != nil {
				request.ReportQuorum()
			}
			neededCount = s.applyAnswer(collections, answer, &request)
		case <-hedge:
			minPendingCount = cluster.MaxReplicaCount
		case <-ctx.Done():
			return collections
		}
	}
	return collections
}

// applyAnswer returns the number of further answers that the collections need at least.
func (s *Collector) applyAnswer(collections []Collection, answer holderAnswer, request *CollectRequest) (neededCount int) {
	for index := range collections {
		current := &collections[index]
		if index < len(answer.shards) && !current.IsComplete {
			current.answeredHolders.Add(answer.holder)
			if current.AnswerCount++; request.Segments[index].GetSegment() < answer.cutoff {
				current.droppedCount++
			}
			if shard := answer.shards[index]; shard != nil {
				set, missingCount := current.addShard(answer.holder, shard, answer.indexes[index])
				// A peer's shard lowers missingCount by 1 at most, but the node's own also ends the need for witnesses.
				hasBecomeSufficient := missingCount == -request.SpareCount || answer.holder == s.Self && missingCount < -request.SpareCount
				current.IsComplete = hasBecomeSufficient && request.Decode(set)
			}
		}
		if !current.IsSettled() {
			neededCount = max(neededCount, 1, current.MissingCount)
		}
	}
	return neededCount
}

func (s *Collector) fetchShards(ctx context.Context, holders *clusterview.Holders, holder int, segments []*wire.ShardSummary) holderAnswer {
	answer := holderAnswer{holder: holder}
	defer s.holders[holder].recordFetch(time.Now())
	for byteCount := 0; len(answer.shards) < len(segments) && byteCount < maxFetchBytes; {
		batch, err := s.fetchBatch(ctx, holder, &wire.FetchShardsRequest{Segments: segments[len(answer.shards):]})
		if err != nil || len(batch.GetShards()) == 0 || len(batch.GetShards()) > len(segments)-len(answer.shards) {
			break
		}
		answer.cutoff = batch.GetRetentionCutoff()
		for _, shard := range batch.GetShards() {
			byteCount += shard.SizeVT()
			index, err := holders.LocateShard(shard, holder)
			if err != nil || codec.GetSegmentID(shard) != codec.GetSegmentID(segments[len(answer.shards)]) {
				shard = nil
			}
			answer.shards, answer.indexes = append(answer.shards, shard), append(answer.indexes, index)
		}
	}
	return answer
}

func (s *Collector) fetchBatch(ctx context.Context, holder int, request *wire.FetchShardsRequest) (*wire.ShardBatch, error) {
	if holder == s.Self {
		return readRequested(s.store, request, s.GetRetentionCutoff())
	}
	fetches := s.holders[holder].fetches
	if err := fetches.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer fetches.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	link := s.links.Get(holder)
	if link == nil {
		return nil, fmt.Errorf("replica %d has been removed", holder)
	}
	stream, err := rpc.NewShardServiceClient(link.Connection).FetchShards(ctx, request)
	if err != nil {
		return nil, err
	}
	var received codec.ReusableBatch
	return &received.ShardBatch, stream.RecvMsg(&received)
}
