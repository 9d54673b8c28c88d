package dispersal

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/congestion"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	// peakReplyBytesPerSecond is 11 incompressible replies of 20 KB. Their shards take 4.2 Mbit/s with 13 replicas.
	peakReplyBytesPerSecond = 11 * 20_000
	// maxCoveredRoundTrip is the round trip beyond which a vote misses the expiry in any case.
	maxCoveredRoundTrip = 8 * time.Second
	// IdleTimeout closes unused streams. Their connections stay open.
	IdleTimeout = 4 * time.Second
	// stallTimeout is how long a holder may acknowledge nothing and still count for CanDisperse.
	stallTimeout = time.Second
	// maxIdleQueueDelay is the most that a transfer on an idle link adds to the base round trip. It is the target of RFC 6817.
	maxIdleQueueDelay = 100 * time.Millisecond
)

// CanDisperse reports whether a quorum of holders is acknowledging this node's shards. A holder that
// has none to acknowledge counts, so an idle node can disperse. It does not block.
func (s *Disperser) CanDisperse() bool {
	holderCount := 0
	for holder := range s.GetHolders().Voters.All() {
		if s.isAcknowledging(holder, 0) {
			holderCount++
		}
	}
	return holderCount >= s.GetQuorum()
}

func (s *Disperser) isAcknowledging(holder int, queueDelay time.Duration) bool {
	start := s.holders[holder].outbox.waitStart.Load()
	return !s.IsExcluded(holder) && (start == nil || time.Since(*start) < queueDelay+stallTimeout)
}

// pipeline holds the batches that one holder has not acknowledged. Within the window a batch waits
// for no earlier one, so its dispersal takes one round trip.
type pipeline struct {
	*Disperser
	holder int
	outbox *outbox
	window congestion.Window
	// transfers is in the order of sending, and byteCount is the sum of their sizes.
	transfers []transfer
	byteCount int
	// lastDuration is the time that the last acknowledged transfer spent in the network.
	lastDuration time.Duration
}

type transfer struct {
	batch     []delivery
	startTime time.Time
	// flightBytes is byteCount plus the bytes that were in flight at startTime.
	byteCount, flightBytes int
}

func (s *Disperser) newPipeline(holder int) *pipeline {
	return &pipeline{Disperser: s, holder: holder, outbox: s.holders[holder].outbox, window: congestion.NewWindow(DeliveryBatchBytes)}
}

// computeLimits returns the bytes and the batches that may be in flight. The window takes a long round trip for
// congestion, so the limits also cover the replies of one round trip at peakReplyBytesPerSecond. That round trip
// is at most the holder's congestion.BaseRoundTrip, because on a slow link larger limits would only lengthen the queue. It is
// also at most a quorum's, so a holder that no vote waits for gets only the window.
func (p *pipeline) computeLimits() (byteLimit, batchLimit int) {
	roundTrip := min(p.lastDuration, p.holders[p.holder].baseRoundTrip.GetMinimum())
	if roundTrip <= congestion.TransferTimeTarget {
		return p.window.ByteLimit, maxBatchesInFlight
	}
	roundTrip = min(roundTrip, p.estimateQuorumRoundTrip(), maxCoveredRoundTrip)
	peakBytes := int(roundTrip.Seconds()*peakReplyBytesPerSecond) / p.GetCoder().Base.DataShardCount
	return max(p.window.ByteLimit, peakBytes), max(maxBatchesInFlight, int(2*roundTrip/fullSegmentDuration))
}

// estimateQuorumRoundTrip returns the time within which a quorum of holders acknowledges a batch.
func (s *Disperser) estimateQuorumRoundTrip() time.Duration {
	var durations []time.Duration
	holders := s.GetHolders()
	for holder := range holders.Voters.All() {
		durations = append(durations, s.estimateRoundTrip(holder))
	}
	slices.Sort(durations)
	return durations[holders.Quorum-1]
}

// estimateRoundTrip returns the duration of the last transfer to holder, or the time since which one is unanswered if that is longer.
func (s *Disperser) estimateRoundTrip(holder int) time.Duration {
	duration := s.GetTransferDuration(holder)
	if s.IsExcluded(holder) {
		return maxCoveredRoundTrip
	} else if start := s.holders[holder].outbox.waitStart.Load(); start != nil {
		return max(duration, time.Since(*start))
	}
	return duration
}

// HasSpareCapacity reports whether the shards for a quorum of holders meet no queue, however long their round trips are.
// More than f of those holders are honest. It does not block.
func (s *Disperser) HasSpareCapacity() bool {
	holders, holderCount := s.GetHolders(), 0
	for holder := range holders.Voters.All() {
		if s.estimateRoundTrip(holder) <= s.holders[holder].baseRoundTrip.GetMinimum()+maxIdleQueueDelay {
			holderCount++
		}
	}
	return holderCount >= holders.Quorum
}

// startTransfer returns the next batch to send, or nil if the window is full or no shard is due.
func (p *pipeline) startTransfer() *wire.ShardBatch {
	byteLimit, batchLimit := p.computeLimits()
	if p.byteCount >= byteLimit || len(p.transfers) >= batchLimit {
		return nil
	}
	batch, backlogStart := p.outbox.takeBatch(byteLimit-p.byteCount, p.IsRelayed(p.holder))
	if len(batch) == 0 {
		return nil
	}
	message := &wire.ShardBatch{BacklogStart: backlogStart}
	for _, next := range batch {
		message.Shards = append(message.Shards, next.shard)
	}
	byteCount := message.SizeVT()
	p.byteCount += byteCount
	p.transfers = append(p.transfers, transfer{batch, time.Now(), byteCount, p.byteCount})
	return message
}

// finishTransfer applies the acknowledgement of the oldest transfer.
func (p *pipeline) finishTransfer(acknowledgement *wire.ShardAcknowledgement) error {
	if len(p.transfers) == 0 || len(acknowledgement.Stored) != len(p.transfers[0].batch) {
		return fmt.Errorf("the acknowledgement of %d shards does not match the oldest batch in flight", len(acknowledgement.Stored))
	}
	oldest := p.transfers[0]
	p.transfers, p.byteCount = slices.Delete(p.transfers, 0, 1), p.byteCount-oldest.byteCount
	p.lastDuration = time.Since(oldest.startTime) - time.Duration(acknowledgement.StoreMilliseconds)*time.Millisecond
	p.window.RecordTransfer(oldest.flightBytes, p.lastDuration)
	p.holders[p.holder].transferDuration.Store(int64(p.lastDuration))
	p.holders[p.holder].baseRoundTrip.RecordSample(p.lastDuration)
	p.outbox.recordAcknowledgement()
	for index, delivered := range oldest.batch {
		p.recordAnswer(delivered.segment, acknowledgement.Stored[index], acknowledgement.LacksDictionary)
		codec.RecycleShard(delivered.shard)
	}
	return nil
}

// cancelTransfers queues the unacknowledged batches again.
func (p *pipeline) cancelTransfers() {
	for _, unacknowledged := range slices.Backward(p.transfers) {
		p.outbox.returnBatch(unacknowledged.batch)
	}
}

func (s *Disperser) runLocalDelivery() {
	for local := s.newPipeline(s.Self); ; {
		for batch := local.startTransfer(); batch != nil; batch = local.startTransfer() {
			if acknowledgement, err := storeBatch(s.store, batch); err != nil || local.finishTransfer(acknowledgement) != nil {
				return
			}
		}
		select {
		case <-local.outbox.ready:
		case <-s.ctx.Done():
			return
		}
	}
}

// RunDelivery sends the shards of the peer of link until the link ends.
func (s *Disperser) RunDelivery(link *transport.Link) {
	outbox := s.holders[link.Peer].outbox
	for {
		route := s.Relay.GetRoute(link.Peer)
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
		if err := s.deliverUntilIdle(link); err != nil {
			s.Logger.Debug("delivering shards failed", "peer", link.Peer, "error", err)
			wakeup.Send(outbox.ready)
			delay.Sleep(link.Context, transport.StreamRetryInterval)
		}
	}
}

func (s *Disperser) deliverUntilIdle(link *transport.Link) error {
	// The holder would refuse each batch, but only after it has been sent.
	if s.IsExcluded(s.Self) {
		return clusterview.ErrCallerExcluded
	}
	ctx, cancel := context.WithCancelCause(link.Context)
	defer cancel(nil)
	stream, err := rpc.NewShardServiceClient(link.Connection).StoreShards(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	// This call disables gRPC's transparent retry, which waits for a connection under the mutex that Send needs,
	// and so stops a virtual clock. The caller retries the stream.
	_ = stream.Context()
	acknowledgements := make(chan *wire.ShardAcknowledgement)
	go func() { cancel(receiveAcknowledgements(ctx, stream, acknowledgements)) }()
	remote, idleTimer := s.newPipeline(link.Peer), time.NewTimer(IdleTimeout)
	defer remote.cancelTransfers()
	for {
		for batch := remote.startTransfer(); batch != nil; batch = remote.startTransfer() {
			if err := stream.Send(batch); err != nil {
				return err
			}
			s.CountSentBytes(link.Peer, batch)
		}
		idleTimer.Reset(IdleTimeout)
		select {
		case <-remote.outbox.ready:
		case acknowledgement := <-acknowledgements:
			if err := remote.finishTransfer(acknowledgement); err != nil {
				return err
			}
		case <-idleTimer.C:
			if len(remote.transfers) == 0 && (remote.outbox.isEmpty() || s.IsRelayed(link.Peer)) {
				return nil
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// receiveAcknowledgements omits the heartbeats, which have no entries.
func receiveAcknowledgements(ctx context.Context, stream rpc.ShardService_StoreShardsClient, acknowledgements chan<- *wire.ShardAcknowledgement) error {
	for {
		acknowledgement, err := stream.Recv()
		if err != nil {
			return err
		}
		if len(acknowledgement.GetStored()) > 0 {
			select {
			case acknowledgements <- acknowledgement:
			case <-ctx.Done():
			}
		}
	}
}
