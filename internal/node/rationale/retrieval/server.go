package retrieval

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
)

// Store is the part of shardstore.Store that reads shards.
type Store interface {
	ReadBatch(segments []*wire.ShardSummary, cutoff uint64) (*wire.ShardBatch, error)
	ReadLayout(id codec.SegmentID) (header *wire.Shard, dataBytes int)
	ReadRanges(ranges []*wire.ShardRange, cutoff uint64) *wire.ShardBatch
	ListArrivals(cursor []byte) (*wire.ListShardsResponse, error)
	SumStoredBytes() uint64
}

// Server answers the reads of peers. It is safe for concurrent use.
type Server struct {
	*clusterview.View
	store   Store
	callers []*callerState
}

// callerState bounds the concurrent calls of one peer, and their bytes.
type callerState struct {
	servedReads *semaphore.Weighted
	servedBytes *rate.Limiter
}

// NewServer gives each peer a token bucket whose rate and capacity are readBytesPerSecond.
func NewServer(view *clusterview.View, store Store, readBytesPerSecond int) *Server {
	s := &Server{View: view, store: store}
	for range cluster.MaxReplicaCount {
		s.callers = append(s.callers, &callerState{semaphore.NewWeighted(MaxServedReads), rate.NewLimiter(rate.Limit(readBytesPerSecond), readBytesPerSecond)})
	}
	return s
}

// MaxServedReads bounds the concurrent calls of one peer: its fetches and one listing.
const MaxServedReads = maxConcurrentFetches + 1

// A read is charged callBytes, and lookupBytes for each segment that it names, in addition to its size.
const callBytes, lookupBytes = 16 << 10, 256

// admitRead bounds the concurrent reads of the caller, including those whose call it has already
// canceled. It waits until the caller's token bucket has covered all earlier reads and lookupCount lookups.
func (s *Server) admitRead(ctx context.Context, peer, lookupCount int) (caller *callerState, err error) {
	caller = s.callers[peer]
	if err := caller.servedReads.Acquire(ctx, 1); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	if !delay.Sleep(ctx, s.chargeRead(caller, callBytes+lookupCount*lookupBytes)) {
		caller.servedReads.Release(1)
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return caller, nil
}

// FetchShards answers a call of the authenticated peer.
func (s *Server) FetchShards(peer int, request *wire.FetchShardsRequest, stream rpc.ShardService_FetchShardsServer) error {
	caller, err := s.admitRead(stream.Context(), peer, min(len(request.GetSegments())+len(request.GetRanges()), shardstore.MaxBatchShards))
	if err != nil {
		return err
	}
	defer caller.servedReads.Release(1)
	batch, err := readRequested(s.store, request, s.GetRetentionCutoff())
	if err != nil {
		return status.Error(codes.Unavailable, shardstore.ErrClosed.Error())
	}
	s.chargeRead(caller, request.SizeVT()+batch.SizeVT())
	if err := stream.Send(batch); err != nil {
		return err
	}
	s.CountSentBytes(peer, batch)
	// This Send blocks until the batch has left. gRPC would buffer a unary response after the call
	// has ended, so a peer that never reads could accumulate them.
	return stream.Send(&wire.ShardBatch{})
}

func readRequested(store Store, request *wire.FetchShardsRequest, cutoff uint64) (*wire.ShardBatch, error) {
	if len(request.GetRanges()) > 0 {
		return store.ReadRanges(request.GetRanges(), cutoff), nil
	}
	return store.ReadBatch(request.GetSegments(), cutoff)
}

// ListShards answers a call of the authenticated peer.
func (s *Server) ListShards(ctx context.Context, peer int, request *wire.ListShardsRequest) (*wire.ListShardsResponse, error) {
	caller, err := s.admitRead(ctx, peer, 0)
	if err != nil {
		return nil, err
	}
	defer caller.servedReads.Release(1)
	response, err := s.store.ListArrivals(request.GetCursor())
	if err != nil {
		return nil, status.Error(codes.Unavailable, shardstore.ErrClosed.Error())
	}
	response.StoredBytes = s.store.SumStoredBytes()
	s.chargeRead(caller, request.SizeVT()+response.SizeVT())
	return response, nil
}

// chargeRead takes byteCount tokens from the read bucket of caller, and returns the time after which
// the bucket has no debt.
func (s *Server) chargeRead(caller *callerState, byteCount int) time.Duration {
	now := s.ReadClock()
	return caller.servedBytes.ReserveN(now, min(byteCount, caller.servedBytes.Burst())).DelayFrom(now)
}
