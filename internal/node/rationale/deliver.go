package rationale

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/core/timing"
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

// pipeline holds the batches that one holder has not acknowledged. Within the window a batch waits
// for no earlier one, so its dispersal takes one round trip.
type pipeline struct {
	*Service
	holder int
	outbox *outbox
	window congestionWindow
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

func (s *Service) newPipeline(holder int) *pipeline {
	return &pipeline{Service: s, holder: holder, outbox: s.peers[holder].outbox, window: newCongestionWindow(deliveryBatchBytes)}
}

// computeLimits returns the bytes and the batches that may be in flight. The window takes a long round trip for
// congestion, so the limits also cover the replies of one round trip at peakReplyBytesPerSecond. That round trip
// is at most the holder's baseRoundTrip, because on a slow link larger limits would only lengthen the queue. It is
// also at most a quorum's, so a holder that no vote waits for gets only the window.
func (p *pipeline) computeLimits() (byteLimit, batchLimit int) {
	roundTrip := min(p.lastDuration, p.peers[p.holder].baseRoundTrip.getMinimum())
	if roundTrip <= transferTimeTarget {
		return p.window.byteLimit, maxBatchesInFlight
	}
	roundTrip = min(roundTrip, p.estimateQuorumRoundTrip(), maxCoveredRoundTrip)
	peakBytes := int(roundTrip.Seconds()*peakReplyBytesPerSecond) / p.coder.base.dataShardCount
	return max(p.window.byteLimit, peakBytes), max(maxBatchesInFlight, int(roundTrip/timing.SealInterval))
}

// estimateQuorumRoundTrip returns the time within which a quorum of holders acknowledges a batch.
func (s *Service) estimateQuorumRoundTrip() time.Duration {
	durations := make([]time.Duration, len(s.peers))
	for index, holder := range s.peers {
		durations[index] = time.Duration(holder.transferDuration.Load())
		if s.isExcluded(index) {
			durations[index] = maxCoveredRoundTrip
		} else if start := holder.outbox.waitStart.Load(); start != nil {
			durations[index] = max(durations[index], time.Since(*start))
		}
	}
	slices.Sort(durations)
	return durations[s.membership.Load().GetQuorum()-1]
}

// startTransfer returns the next batch to send, or nil if the window is full or no shard is due.
func (p *pipeline) startTransfer() *wire.ShardBatch {
	byteLimit, batchLimit := p.computeLimits()
	if p.byteCount >= byteLimit || len(p.transfers) >= batchLimit {
		return nil
	}
	batch, backlogStart := p.outbox.takeBatch(byteLimit-p.byteCount, p.isRelayed(p.holder))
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
	p.window.recordTransfer(oldest.flightBytes, p.lastDuration)
	p.peers[p.holder].transferDuration.Store(int64(p.lastDuration))
	p.peers[p.holder].baseRoundTrip.recordSample(p.lastDuration)
	p.outbox.recordAcknowledgement()
	for index, delivered := range oldest.batch {
		p.recordAnswer(delivered.segment, acknowledgement.Stored[index], acknowledgement.LacksVocabulary)
		shardBuffers.Put(new(delivered.shard.GetData()))
	}
	return nil
}

// cancelTransfers queues the unacknowledged batches again.
func (p *pipeline) cancelTransfers() {
	for _, unacknowledged := range slices.Backward(p.transfers) {
		p.outbox.returnBatch(unacknowledged.batch)
	}
}

// storeBatch requires verified shards.
func (s *Service) storeBatch(batch *wire.ShardBatch) (*wire.ShardAcknowledgement, error) {
	start := time.Now()
	stored, err := s.store.appendShards(batch.GetShards())
	if err != nil {
		return nil, err
	}
	lacksVocabulary, err := s.store.lacksVocabulary(batch.GetShards())
	return &wire.ShardAcknowledgement{Stored: stored, StoreMilliseconds: uint32(time.Since(start).Milliseconds()), LacksVocabulary: lacksVocabulary}, err
}

// lacksVocabulary reports whether the shard of a vocabulary of shards is absent or known to be unreadable.
func (s *shardStore) lacksVocabulary(shards []*wire.Shard) (bool, error) {
	var checkedID segmentID
	for _, shard := range shards {
		id := segmentID{shard.GetVocabularySegment(), shard.GetAuthor()}
		if id.number == 0 || id == checkedID {
			continue
		}
		value, err := s.index.getValue(newShardKey(id))
		if value == nil {
			return true, err
		}
		stored := parseEntry(id, value)
		unreadable, err := s.index.getValue(newMissingKey(id))
		if err != nil || bytes.Equal(unreadable, stored.appendTo(nil)) || !s.files.hasLength(stored.file, stored.getEnd()) {
			return true, err
		}
		checkedID = id
	}
	return false, nil
}

func (s *Service) runLocalDelivery() {
	for local := s.newPipeline(s.config.Self); ; {
		for batch := local.startTransfer(); batch != nil; batch = local.startTransfer() {
			if acknowledgement, err := s.storeBatch(batch); err != nil || local.finishTransfer(acknowledgement) != nil {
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
		if err := s.deliverUntilIdle(link); err != nil {
			s.config.Logger.Debug("delivering shards failed", "peer", link.Peer, "error", err)
			wakeup.Send(outbox.ready)
			delay.Sleep(link.Context, transport.StreamRetryInterval)
		}
	}
}

func (s *Service) deliverUntilIdle(link *transport.Link) error {
	// The holder would refuse each batch, but only after it has been sent.
	if s.isExcluded(s.config.Self) {
		return errCallerExcluded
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
	remote, idleTimer := s.newPipeline(link.Peer), time.NewTimer(idleTimeout)
	defer remote.cancelTransfers()
	for {
		for batch := remote.startTransfer(); batch != nil; batch = remote.startTransfer() {
			if err := stream.Send(batch); err != nil {
				return err
			}
			s.countSentBytes(link.Peer, batch)
		}
		idleTimer.Reset(idleTimeout)
		select {
		case <-remote.outbox.ready:
		case acknowledgement := <-acknowledgements:
			if err := remote.finishTransfer(acknowledgement); err != nil {
				return err
			}
		case <-idleTimer.C:
			if len(remote.transfers) == 0 && (remote.outbox.isEmpty() || s.isRelayed(link.Peer)) {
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
