package rationale

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

// storeFunc stores shards at one holder, and returns for each whether the holder accepted it.
type storeFunc func(shards []*wire.Shard) ([]bool, error)

// drainOutbox delivers one batch at a time, so batches grow while a holder is slow.
func (s *Service) drainOutbox(outbox *outbox, store storeFunc) error {
	for batch := outbox.takeBatch(); len(batch) > 0; batch = outbox.takeBatch() {
		shards := make([]*wire.Shard, len(batch))
		for index := range batch {
			shards[index] = batch[index].shard
		}
		stored, err := store(shards)
		if err != nil {
			outbox.returnBatch(batch)
			return err
		}
		membership := s.membership.Load()
		for index := range batch {
			batch[index].segment.recordAnswer(stored[index], membership.GetQuorum(), membership.GetFaultLimit())
		}
	}
	return nil
}

func (s *Service) runLocalDelivery() {
	outbox := s.peers[s.config.Self].outbox
	for s.drainOutbox(outbox, s.store.appendShards) == nil {
		select {
		case <-outbox.ready:
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Service) runRemoteDelivery(link *transport.Link) {
	outbox := s.peers[link.Peer].outbox
	for {
		select {
		case <-outbox.ready:
		case <-link.Context.Done():
			return
		}
		if err := s.deliverUntilIdle(link, outbox); err != nil {
			s.config.Logger.Debug("delivering shards failed", "peer", link.Peer, "error", err)
			wakeup.Send(outbox.ready)
			delay.Sleep(link.Context, transport.StreamRetryInterval)
		}
	}
}

func (s *Service) deliverUntilIdle(link *transport.Link, outbox *outbox) error {
	ctx, cancel := context.WithCancel(link.Context)
	defer cancel()
	stream, err := rpc.NewShardServiceClient(link.Connection).StoreShards(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	store := func(shards []*wire.Shard) ([]bool, error) { return s.exchangeBatch(stream, shards) }
	idleTimer := time.NewTimer(idleTimeout)
	for {
		if err := s.drainOutbox(outbox, store); err != nil {
			return err
		}
		idleTimer.Reset(idleTimeout)
		select {
		case <-outbox.ready:
		case <-idleTimer.C:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Service) exchangeBatch(stream rpc.ShardService_StoreShardsClient, shards []*wire.Shard) ([]bool, error) {
	batch := &wire.ShardBatch{Shards: shards}
	if err := stream.Send(batch); err != nil {
		return nil, err
	}
	s.countSentBytes(batch)
	for {
		acknowledgement, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		if stored := acknowledgement.GetStored(); len(stored) == len(shards) {
			return stored, nil
		} else if len(stored) > 0 {
			return nil, fmt.Errorf("the acknowledgement of %d shards has %d entries", len(shards), len(stored))
		}
	}
}
