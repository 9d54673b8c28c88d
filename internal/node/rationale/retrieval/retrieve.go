// Package retrieval reads shards across the committee. A Server answers peers, a Collector downloads
// shard sets, and a Retriever rebuilds replies from them.
package retrieval

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/combiner"
	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	// maxAuthorRetrievals bounds the memory of the segments that are being decoded. It applies to each
	// author, so that one whose segments are unavailable delays only the readers of its own replies.
	maxAuthorRetrievals = 8
	// maxCachedDictionaries also applies to each author.
	maxCachedDictionaries = 4
	retrievalHedgeDelay   = 250 * time.Millisecond
	// Timeout lets a client hear from a quorum of nodes within its read timeout, even if
	// the faulty holders never answer. It includes the wait for a download slot, so that the timeouts of queued
	// calls overlap.
	Timeout = 3 * time.Second
	// MinTimeout is the least time that the holders beyond a quorum have.
	MinTimeout = 2 * retrievalHedgeDelay
)

var (
	// ErrUnavailable means that the reachable replicas cannot rebuild a reply.
	ErrUnavailable = errors.New("the rationale is unavailable")
	// ErrDropped means that the reply is older than the retention horizon.
	ErrDropped = errors.New("the rationale was dropped by retention")
	// ErrNoQuorum accompanies ErrUnavailable when too few replicas answered to tell whether the
	// reply exists.
	ErrNoQuorum = errors.New("too few replicas answered to tell whether it exists")
	// ErrHoldersUnreachable is an ErrNoQuorum after a quorum has answered. The other holders may be
	// stopped or Byzantine, so a caller can neither wait for them nor conclude that the reply was withheld.
	ErrHoldersUnreachable = fmt.Errorf("the unreachable holders may have the missing shards, so %w", ErrNoQuorum)
)

// Retriever rebuilds replies for audits. It is safe for concurrent use.
type Retriever struct {
	*clusterview.View
	ctx        context.Context
	collector  *Collector
	downloads  *downloadLimiter
	authors    []*authorState
	chunkReads *combiner.Combiner[*chunkRead, struct{}]
}

type authorState struct {
	// retrievals bounds the calls of Retrieve for the author's replies.
	retrievals   *transport.FairSemaphore
	dictionaries *lru.Cache[codec.Locator, []byte]
}

// NewRetriever returns a retriever whose downloads end with ctx.
func NewRetriever(ctx context.Context, collector *Collector) *Retriever {
	s := &Retriever{View: collector.View, ctx: ctx, collector: collector, downloads: newDownloadLimiter()}
	s.chunkReads = combiner.New(maxCombinedChunks, 0, s.downloadChunks)
	for range cluster.MaxReplicaCount {
		dictionaries, _ := lru.New[codec.Locator, []byte](maxCachedDictionaries) // Only a size below 1 fails.
		s.authors = append(s.authors, &authorState{transport.NewFairSemaphore(maxAuthorRetrievals), dictionaries})
	}
	return s
}

// Retrieve rebuilds the reply of replica author from the committee's shards. The result always
// has the digest of locator. If too few valid shards are reachable, the error is ErrUnavailable.
func (s *Retriever) Retrieve(ctx context.Context, author int, locator codec.Locator) ([]byte, error) {
	if author < 0 || author >= len(s.authors) {
		return nil, fmt.Errorf("author %d does not exist", author)
	}
	if locator.Segment < s.GetRetentionCutoff() {
		return nil, fmt.Errorf("segment %d of replica %d: %w", locator.Segment, author, ErrDropped)
	}
	if s.IsExcluded(s.Self) {
		return nil, fmt.Errorf("%w: %w, because this replica is excluded", ErrUnavailable, ErrNoQuorum)
	}
	deadline := time.Now().Add(Timeout)
	release, err := s.authors[author].retrievals.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	loadDictionary := func(dictionary codec.Locator) ([]byte, error) {
		return s.loadDictionary(ctx, deadline, author, dictionary)
	}
	if text, err := s.readFromChunk(ctx, author, locator, loadDictionary); err == nil {
		return text, nil
	}
	return s.rebuildText(ctx, deadline, author, locator, loadDictionary)
}

// loadDictionary caches its result, because a dictionary is about 15 times as large as a compressed reply.
func (s *Retriever) loadDictionary(ctx context.Context, deadline time.Time, author int, locator codec.Locator) ([]byte, error) {
	cache := s.authors[author].dictionaries
	if cached, exists := cache.Get(locator); exists {
		return cached, nil
	}
	stored, err := s.rebuildText(ctx, deadline, author, locator, func(codec.Locator) ([]byte, error) {
		return nil, errors.New("a dictionary must not depend on another dictionary")
	})
	if err == nil {
		cache.Add(locator, bytes.Clone(stored))
	}
	return stored, err
}

func (s *Retriever) rebuildText(ctx context.Context, deadline time.Time, author int, locator codec.Locator, loadDictionary codec.DictionaryLoader) (text []byte, err error) {
	decode := func(set []*wire.Shard) (err error) {
		text, err = s.DecodeText(set, locator.Digest, loadDictionary)
		return err
	}
	shards, err := s.collectSegment(ctx, deadline, codec.SegmentID{Number: locator.Segment, Author: uint32(author)}, decode)
	// During an erasure, no version of the segment may have f+1 holders. The digest proves the reply of a single one.
	for holder := 0; err != nil && holder < len(shards); holder++ {
		if set := s.buildRewrittenSet(shards[holder], holder); set != nil && decode(set) == nil {
			return text, nil
		}
	}
	return text, err
}

// collectSegment passes a complete shard set to decodeSet. If it finds none, it returns the shards by holder. It retries until
// deadline while needed holders do not answer, because a call fails at once during a connection's backoff, also if the
// holder has just returned.
func (s *Retriever) collectSegment(ctx context.Context, deadline time.Time, id codec.SegmentID, decodeSet func([]*wire.Shard) error) ([]*wire.Shard, error) {
	finishDownload, err := s.downloads.startDownload(ctx)
	if err != nil {
		return nil, err
	}
	defer finishDownload()
	segments := []*wire.ShardSummary{{Author: id.Author, Segment: id.Number}}
	quorum := s.GetQuorum()
	// Requested shards use the links even if their calls are canceled, so neither ctx nor deadline releases the slot.
	collectContext, cancel := context.WithTimeout(s.ctx, Timeout)
	defer cancel()
	reportQuorum := func() {
		finishDownload()
		timer := time.AfterFunc(max(time.Until(deadline), MinTimeout), cancel)
		context.AfterFunc(collectContext, func() { timer.Stop() })
	}
	decode := func(set []*wire.Shard) bool {
		finishDownload() // The dictionary needs a download slot of its own.
		err = decodeSet(set)
		// A set includes a shard of an honest holder, so no other set of an honest author exists.
		return true
	}
	result := s.collector.CollectShards(collectContext, CollectRequest{
		Segments: segments, Holders: s.collector.RankHolders(), HedgeDelay: s.downloads.getHedgeDelay(),
		RetryInterval: transport.StreamRetryInterval, ReportQuorum: reportQuorum, Decode: decode,
	})[0]
	switch {
	case result.IsComplete && err == nil:
		return nil, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err == nil && !result.IsSettled() && result.AnswerCount < quorum:
		err = ErrNoQuorum
	case err == nil && !result.IsSettled():
		err = fmt.Errorf("replicas %v do not answer, and %w", result.ListSilentHolders().ListReplicas(), ErrHoldersUnreachable)
	case err == nil:
		err = fmt.Errorf("%d replicas answered with %d matching shards, and at least %d more are needed",
			result.AnswerCount, result.LargestSetSize, result.MissingCount)
	}
	if result.IsComplete {
		result.Shards = nil
	}
	return result.Shards, fmt.Errorf("%w: segment %d of replica %d: %w", ErrUnavailable, id.Number, id.Author, err)
}
