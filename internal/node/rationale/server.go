package rationale

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

type shardServer struct {
	rpc.UnimplementedShardServiceServer
	service *Service
}

var errCallerExcluded = status.Error(codes.PermissionDenied, "the caller is an excluded replica")

func (s shardServer) findCaller(ctx context.Context) (*transport.Link, error) {
	link, err := s.service.links.FindCaller(ctx)
	if err == nil && s.service.isExcluded(link.Peer) {
		return nil, errCallerExcluded
	}
	return link, err
}

// reusableBatch decodes all shards of a batch into one buffer, which the next batch of a stream reuses.
// The shards are valid until the next call of UnmarshalVT.
type reusableBatch struct {
	wire.ShardBatch
	encoded []byte
}

func (b *reusableBatch) UnmarshalVT(encoded []byte) error {
	b.Reset()
	b.encoded = append(b.encoded[:0], encoded...)
	return b.UnmarshalVTUnsafe(b.encoded)
}

func (s shardServer) StoreShards(stream rpc.ShardService_StoreShardsServer) error {
	link, err := s.findCaller(stream.Context())
	if err != nil {
		return err
	}
	var sendMutex sync.Mutex
	acknowledge := func(acknowledgement *wire.ShardAcknowledgement) error {
		sendMutex.Lock()
		defer sendMutex.Unlock()
		return stream.Send(acknowledgement)
	}
	author := s.service.peers[link.Peer]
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
func (s shardServer) storeGroup(ctx context.Context, author int, group []*queuedBatch, acknowledge func(*wire.ShardAcknowledgement) error) error {
	if s.service.isExcluded(author) {
		return errCallerExcluded
	}
	var merged wire.ShardBatch
	for _, batch := range group {
		if err := s.service.waitForQuota(ctx, author, &batch.ShardBatch); err != nil {
			return err
		}
		if err := s.checkBatch(batch.Shards, author); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		merged.Shards, merged.BacklogStart = append(merged.Shards, batch.Shards...), batch.BacklogStart
	}
	result, err := s.service.storeBatch(&merged)
	if err != nil {
		return status.Error(codes.Unavailable, ErrClosed.Error())
	}
	s.service.peers[author].backlogStart.Store(merged.BacklogStart)
	for _, batch := range group {
		stored, duration := result.Stored[:len(batch.Shards)], time.Since(batch.arrivalTime)
		acknowledgement := &wire.ShardAcknowledgement{Stored: stored, StoreMilliseconds: uint32(duration.Milliseconds()), LacksVocabulary: result.LacksVocabulary}
		if err := acknowledge(acknowledgement); err != nil {
			return err
		}
		result.Stored = result.Stored[len(batch.Shards):]
	}
	return nil
}

func (s shardServer) checkBatch(shards []*wire.Shard, author int) error {
	if len(shards) == 0 || len(shards) > maxBatchShards {
		return fmt.Errorf("a batch has 1 to %d shards, not %d", maxBatchShards, len(shards))
	}
	byteCount := 0
	for _, shard := range shards {
		if byteCount >= deliveryBatchBytes {
			return fmt.Errorf("a batch must end with the shard that reaches %d bytes", deliveryBatchBytes)
		}
		byteCount += len(shard.GetData())
		if shard.GetAuthor() != uint32(author) {
			return fmt.Errorf("replica %d sent a shard of replica %d", author, shard.GetAuthor())
		}
		if err := s.service.coder.checkShard(shard, s.service.config.Self); err != nil {
			return err
		}
	}
	return nil
}

// A read is charged callBytes, and lookupBytes for each segment that it names, in addition to its size.
const callBytes, lookupBytes = 16 << 10, 256

// admitRead bounds the concurrent reads of the caller, including those whose call it has already
// canceled. It waits until the caller's token bucket has covered all earlier reads and lookupCount lookups.
func (s shardServer) admitRead(ctx context.Context, lookupCount int) (caller *peer, err error) {
	link, err := s.findCaller(ctx)
	if err != nil {
		return nil, err
	}
	caller = s.service.peers[link.Peer]
	if err := caller.servedReads.Acquire(ctx, 1); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	if !delay.Sleep(ctx, s.service.chargeRead(caller, callBytes+lookupCount*lookupBytes)) {
		caller.servedReads.Release(1)
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return caller, nil
}

func (s shardServer) FetchShards(request *wire.FetchShardsRequest, stream rpc.ShardService_FetchShardsServer) error {
	caller, err := s.admitRead(stream.Context(), min(len(request.GetSegments()), maxBatchShards))
	if err != nil {
		return err
	}
	defer caller.servedReads.Release(1)
	batch, err := s.service.readLocalShards(request.GetSegments())
	if err != nil {
		return status.Error(codes.Unavailable, ErrClosed.Error())
	}
	s.service.chargeRead(caller, request.SizeVT()+batch.SizeVT())
	if err := stream.Send(batch); err != nil {
		return err
	}
	s.service.countSentBytes(caller.index, batch)
	// This Send blocks until the batch has left. gRPC would buffer a unary response after the call
	// has ended, so a peer that never reads could accumulate them.
	return stream.Send(&wire.ShardBatch{})
}

func (s shardServer) ListShards(ctx context.Context, request *wire.ListShardsRequest) (*wire.ListShardsResponse, error) {
	caller, err := s.admitRead(ctx, 0)
	if err != nil {
		return nil, err
	}
	defer caller.servedReads.Release(1)
	response, err := s.service.store.index.listArrivals(request.GetCursor())
	if err != nil {
		return nil, status.Error(codes.Unavailable, ErrClosed.Error())
	}
	response.StoredBytes = s.service.store.index.sumStoredBytes()
	s.service.chargeRead(caller, request.SizeVT()+response.SizeVT())
	return response, nil
}

// readLocalShards returns one batch that answers a prefix of segments. It schedules the repair of
// the corrupt shards that it finds.
func (s *Service) readLocalShards(segments []*wire.ShardSummary) (*wire.ShardBatch, error) {
	entries, err := s.store.index.findEntries(segments[:min(len(segments), maxBatchShards)])
	if err != nil {
		return nil, err
	}
	var selected []entry
	answerCount, cutoff := 0, s.getRetentionCutoff()
	for byteCount := 0; answerCount < len(entries) && byteCount < batchBytes; answerCount++ {
		if stored := entries[answerCount]; stored != nil && stored.id.number >= cutoff {
			selected, byteCount = append(selected, *stored), byteCount+int(stored.length)
		}
	}
	shards, err := s.store.readEntries(selected)
	if err != nil {
		return nil, err
	}
	batch := &wire.ShardBatch{}
	for _, segment := range segments[:answerCount] {
		batch.Shards = append(batch.Shards, cmp.Or(shards[getSegmentID(segment)], &wire.Shard{}))
	}
	return batch, nil
}
