// Package dispersal makes an author's replies durable on a quorum of holders. A Disperser seals
// segments and sends their shards, and each holder's Receiver stores them within the author's quota.
package dispersal

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/congestion"
)

// Config configures NewDisperser.
type Config struct {
	// BacklogBytes bounds the shards that are kept for one slow peer after a quorum has answered.
	BacklogBytes int
	// SampleBytes is the total size of the replies from which a dictionary is built.
	SampleBytes int
	// DictionarySegmentCount is the number of segments after which the dictionary is renewed.
	DictionarySegmentCount int64
}

// Disperser is the author's side of dispersal. It is safe for concurrent use.
type Disperser struct {
	*clusterview.View
	ctx     context.Context
	config  Config
	store   Store
	holders []*holderState

	batcher  batcher
	schedule schedule
	// dictionary is nil until the first one has been built from samples.
	dictionary atomic.Pointer[codec.Dictionary]
	samples    chan sampledReply
	// skippedSampleCount is the number of segments that precede the next sample.
	skippedSampleCount atomic.Int64
}

type holderState struct {
	outbox *outbox
	// transferDuration is the time.Duration that the last batch to the holder spent in the network.
	transferDuration atomic.Int64
	baseRoundTrip    congestion.BaseRoundTrip
}

// NewDisperser returns a disperser that appends its own shards to store, and stops when ctx ends.
func NewDisperser(ctx context.Context, view *clusterview.View, store Store, config Config) *Disperser {
	s := &Disperser{View: view, ctx: ctx, config: config, store: store, batcher: newBatcher(), samples: make(chan sampledReply, maxQueuedSamples)}
	for range cluster.MaxReplicaCount {
		s.holders = append(s.holders, &holderState{outbox: newOutbox(config.BacklogBytes)})
	}
	return s
}

// Run seals segments and stores the node's own shards until the disperser stops.
func (s *Disperser) Run() {
	var workers sync.WaitGroup
	workers.Go(s.runBatcher)
	workers.Go(s.runLocalDelivery)
	workers.Go(s.runDictionaryBuilder)
	workers.Wait()
}

// RecordRoundTrip adds the duration of another call to holder, which keeps the estimate of an idle node current.
func (s *Disperser) RecordRoundTrip(holder int, duration time.Duration) {
	s.holders[holder].baseRoundTrip.RecordSample(duration)
}

// GetTransferDuration returns the time that the last batch to holder spent in the network.
func (s *Disperser) GetTransferDuration(holder int) time.Duration {
	return time.Duration(s.holders[holder].transferDuration.Load())
}

// GetDictionary returns the compression dictionary for new segments, or nil.
func (s *Disperser) GetDictionary() *codec.Dictionary { return s.dictionary.Load() }
