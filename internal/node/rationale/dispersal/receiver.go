package dispersal

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

// Store is the part of shardstore.Store that receives new shards.
type Store interface {
	AppendShards(shards []*wire.Shard) (accepted []bool, err error)
	LacksDictionary(shards []*wire.Shard) (bool, error)
	GetStoredBytes(author uint32) uint64
}

// ReceiverConfig configures NewReceiver.
type ReceiverConfig struct {
	// BaseQuotaBytes is each author's disk quota before any admission. It covers dictionaries,
	// repeated deliveries and the attempts that this node has yet to execute.
	BaseQuotaBytes uint64
	// BurstBytes is the capacity of each author's token bucket.
	BurstBytes uint64
}

// Receiver is the holder's side of dispersal. It is safe for concurrent use.
type Receiver struct {
	*clusterview.View
	config  ReceiverConfig
	store   Store
	authors []*authorState
}

type authorState struct {
	inbound       transport.InboundSlot
	quotaWarnings rate.Sometimes
	// spentTransferTokens belongs to the stream that inbound has admitted.
	spentTransferTokens uint64
	// backlogStart is the value in the last batch of that stream, and 0 while there is no stream.
	backlogStart atomic.Uint64
}

// NewReceiver returns a receiver that appends to store.
func NewReceiver(view *clusterview.View, store Store, config ReceiverConfig) *Receiver {
	s := &Receiver{View: view, config: config, store: store}
	for range cluster.MaxReplicaCount {
		s.authors = append(s.authors, &authorState{quotaWarnings: rate.Sometimes{Interval: time.Minute}})
	}
	return s
}

// GetBacklogStart returns the lowest segment number that author has queued for this node, or 0.
func (s *Receiver) GetBacklogStart(author uint32) uint64 {
	return s.authors[author].backlogStart.Load()
}

// StoreShards serves a stream of the authenticated peer of link.
func (s *Receiver) StoreShards(link *transport.Link, stream rpc.ShardService_StoreShardsServer) error {
	var sendMutex sync.Mutex
	acknowledge := func(acknowledgement *wire.ShardAcknowledgement) error {
		sendMutex.Lock()
		defer sendMutex.Unlock()
		return stream.Send(acknowledgement)
	}
	author := s.authors[link.Peer]
	receive := func() error {
		defer author.backlogStart.Store(0)
		reader := startBatchReader(stream)
		for {
			group, err := reader.takeBatches()
			if err == nil {
				err = s.storeGroup(stream.Context(), link.Peer, group, acknowledge)
			}
			if err != nil {
				return err
			}
			reader.releaseBatches(group)
		}
	}
	return author.inbound.Serve(stream.Context(), link, transport.HeartbeatInterval, receive, func() error { return acknowledge(&wire.ShardAcknowledgement{}) })
}

// storeGroup stores the batches of author with one fsync, and acknowledges each.
func (s *Receiver) storeGroup(ctx context.Context, author int, group []*queuedBatch, acknowledge func(*wire.ShardAcknowledgement) error) error {
	if s.IsExcluded(author) {
		return clusterview.ErrCallerExcluded
	}
	var merged wire.ShardBatch
	for _, batch := range group {
		if err := s.waitForQuota(ctx, author, &batch.ShardBatch); err != nil {
			return err
		}
		if err := s.checkBatch(batch.Shards, author); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		merged.Shards, merged.BacklogStart = append(merged.Shards, batch.Shards...), batch.BacklogStart
	}
	result, err := storeBatch(s.store, &merged)
	if err != nil {
		return status.Error(codes.Unavailable, shardstore.ErrClosed.Error())
	}
	s.authors[author].backlogStart.Store(merged.BacklogStart)
	for _, batch := range group {
		stored, duration := result.Stored[:len(batch.Shards)], time.Since(batch.arrivalTime)
		acknowledgement := &wire.ShardAcknowledgement{Stored: stored, StoreMilliseconds: uint32(duration.Milliseconds()), LacksDictionary: result.LacksDictionary}
		if err := acknowledge(acknowledgement); err != nil {
			return err
		}
		result.Stored = result.Stored[len(batch.Shards):]
	}
	return nil
}

func (s *Receiver) checkBatch(shards []*wire.Shard, author int) error {
	if len(shards) == 0 || len(shards) > shardstore.MaxBatchShards {
		return fmt.Errorf("a batch has 1 to %d shards, not %d", shardstore.MaxBatchShards, len(shards))
	}
	byteCount := 0
	for _, shard := range shards {
		if byteCount >= DeliveryBatchBytes {
			return fmt.Errorf("a batch must end with the shard that reaches %d bytes", DeliveryBatchBytes)
		}
		byteCount += len(shard.GetData())
		if codec.IsRewritten(shard) {
			return errors.New("data_shard_count is 1, which only an erasure produces")
		}
		if shard.GetAuthor() != uint32(author) {
			return fmt.Errorf("replica %d sent a shard of replica %d", author, shard.GetAuthor())
		}
		if err := s.GetHolders().CheckShard(shard, s.Self); err != nil {
			return err
		}
	}
	return nil
}

// storeBatch requires verified shards.
func storeBatch(store Store, batch *wire.ShardBatch) (*wire.ShardAcknowledgement, error) {
	start := time.Now()
	stored, err := store.AppendShards(batch.GetShards())
	if err != nil {
		return nil, err
	}
	lacksDictionary, err := store.LacksDictionary(batch.GetShards())
	return &wire.ShardAcknowledgement{Stored: stored, StoreMilliseconds: uint32(time.Since(start).Milliseconds()), LacksDictionary: lacksDictionary}, err
}
