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

// stallTimeout is how long a holder may acknowledge nothing and still count for CanDisperse.
const stallTimeout = time.Second

// CanDisperse reports whether a quorum of holders is acknowledging this node's shards. A holder that
// has none to acknowledge counts, so an idle node can disperse. It does not block.
func (s *Service) CanDisperse() bool {
	holderCount := 0
	for holder := range s.peers {
		if s.isAcknowledging(holder) {
			holderCount++
		}
	}
	return holderCount >= s.membership.Load().GetQuorum()
}

func (s *Service) isAcknowledging(holder int) bool {
	start := s.peers[holder].outbox.waitStart.Load()
	return !s.isExcluded(holder) && (start == nil || time.Since(*start) < stallTimeout)
}

// storeFunc stores a batch at one holder.
type storeFunc func(*wire.ShardBatch) (*wire.ShardAcknowledgement, error)

// drainOutbox delivers one batch at a time, so batches grow up to window while a holder is busy.
func (s *Service) drainOutbox(holder int, window *congestionWindow, store storeFunc) error {
	outbox := s.peers[holder].outbox
	for {
		batch, backlogStart := outbox.takeBatch(window.byteLimit, s.isRelayed(holder))
		if len(batch) == 0 {
			return nil
		}
		message, start := &wire.ShardBatch{BacklogStart: backlogStart}, time.Now()
		for _, next := range batch {
			message.Shards = append(message.Shards, next.shard)
		}
		acknowledgement, err := store(message)
		if err != nil {
			outbox.returnBatch(batch)
			return err
		}
		window.recordTransfer(message.SizeVT(), time.Since(start)-time.Duration(acknowledgement.GetStoreMilliseconds())*time.Millisecond)
		outbox.recordAcknowledgement()
		for index := range batch {
			s.recordAnswer(batch[index].segment, acknowledgement.GetStored()[index])
			shardBuffers.Put(new(batch[index].shard.GetData()))
		}
	}
}

// storeBatch is the storeFunc of the node itself. The shards must be verified.
func (s *Service) storeBatch(batch *wire.ShardBatch) (*wire.ShardAcknowledgement, error) {
	start := time.Now()
	stored, err := s.store.appendShards(batch.GetShards())
	return &wire.ShardAcknowledgement{Stored: stored, StoreMilliseconds: uint32(time.Since(start).Milliseconds())}, err
}

func (s *Service) runLocalDelivery() {
	outbox, window := s.peers[s.config.Self].outbox, newCongestionWindow(deliveryBatchBytes)
	for s.drainOutbox(s.config.Self, &window, s.storeBatch) == nil {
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
		route := s.config.Relay.GetRoute(link.Peer)
		if !route.IsRelayed() && !outbox.isEmpty() {
			wakeup.Send(outbox.ready)
		}
		select {
		case <-outbox.ready:
		case <-route.Context.Done():
			continue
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
	// The holder would refuse each batch, but only after it has been sent.
	if s.isExcluded(s.config.Self) {
		return errCallerExcluded
	}
	ctx, cancel := context.WithCancel(link.Context)
	defer cancel()
	stream, err := rpc.NewShardServiceClient(link.Connection).StoreShards(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	store := func(batch *wire.ShardBatch) (*wire.ShardAcknowledgement, error) {
		return s.exchangeBatch(link.Peer, stream, batch)
	}
	window := newCongestionWindow(deliveryBatchBytes)
	idleTimer := time.NewTimer(idleTimeout)
	for {
		if err := s.drainOutbox(link.Peer, &window, store); err != nil {
			return err
		}
		idleTimer.Reset(idleTimeout)
		select {
		case <-outbox.ready:
		case <-idleTimer.C:
			if outbox.isEmpty() || s.isRelayed(link.Peer) {
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Service) exchangeBatch(holder int, stream rpc.ShardService_StoreShardsClient, batch *wire.ShardBatch) (*wire.ShardAcknowledgement, error) {
	shards := batch.GetShards()
	if err := stream.Send(batch); err != nil {
		return nil, err
	}
	s.countSentBytes(holder, batch)
	for {
		acknowledgement, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		if stored := acknowledgement.GetStored(); len(stored) == len(shards) {
			return acknowledgement, nil
		} else if len(stored) > 0 {
			return nil, fmt.Errorf("the acknowledgement of %d shards has %d entries", len(shards), len(stored))
		}
	}
}
