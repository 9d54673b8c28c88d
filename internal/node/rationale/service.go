// Package rationale keeps the models' raw replies, which never enter a block.
//
// An author batches its replies into segments, compresses each, and Reed-Solomon codes it into n
// shards, of which f+1 suffice. Replica i holds shard i. A reply counts as saved once n-f
// replicas have fsynced their shards, so it survives any f faulty or lost disks.
//
// A holder accepts a shard only from its author, and never replaces it with one of another root.
// A reader trusts a root once f+1 holders have proved their shards against it, because one of
// them is honest. That rule needs no key of the author, so it outlives key replacements.
package rationale

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

// idleTimeout closes unused streams, and then unused connections, which would otherwise be pinged.
const idleTimeout = 4 * time.Second

var (
	// ErrClosed is the error of a call that Close or a storage failure interrupted.
	ErrClosed = errors.New("the rationale service has stopped")
	// ErrUnavailable means that the reachable replicas cannot rebuild a reply.
	ErrUnavailable = errors.New("the rationale is unavailable")
	// ErrNoQuorum accompanies ErrUnavailable when too few replicas answered to tell whether the
	// reply exists.
	ErrNoQuorum = errors.New("fewer than a quorum of replicas answered")
)

// Config configures Open.
type Config struct {
	Directory string
	Self      int
	Key       ed25519.PrivateKey
	// Addresses overrides the addresses of the membership.
	Addresses map[int]string
	// SentBytes counts the shards sent to peers. It may be nil.
	SentBytes prometheus.Counter
	Logger    *slog.Logger
	// Fail receives the first failed write or fsync, after which the service stores nothing. It
	// must stop the node, and must not wait for Close.
	Fail func(error)
}

// settings holds the parameters that only tests change.
type settings struct {
	environment storage.Environment
	// fileBytes is the size at which a shard file is closed. It bounds the replay at a restart.
	fileBytes int64
	// backlogBytes bounds the shards that are kept for one slow peer after a quorum has answered.
	backlogBytes int
	// baseQuotaBytes is each author's disk quota before any admission. It covers vocabularies,
	// repeated deliveries and the attempts that this node has yet to execute.
	baseQuotaBytes uint64
	// sampleBytes is the total size of the replies from which a vocabulary is built.
	sampleBytes int
	// pollInterval separates the requests for a peer's new shards.
	pollInterval time.Duration
	// scrubInterval separates the passes that verify every local shard.
	scrubInterval time.Duration
	readClock     func() time.Time
}

func newDefaultSettings() settings {
	return settings{
		fileBytes: 256 << 20, backlogBytes: 8 << 20, baseQuotaBytes: 256 << 20, sampleBytes: 1 << 20,
		pollInterval: 30 * time.Second, scrubInterval: 24 * time.Hour, readClock: time.Now,
	}
}

// Locator identifies one reply among those of its author.
type Locator struct {
	Segment uint64
	// Digest is the SHA-256 hash of the reply.
	Digest [32]byte
}

// Service is one replica's part of the rationale store. It is safe for concurrent use.
type Service struct {
	config         Config
	settings       settings
	membership     atomic.Pointer[cluster.Membership]
	admissionCount atomic.Uint64
	coder          *coder
	store          *shardStore
	links          *transport.Links
	peers          []*peer

	batcher batcher
	// vocabulary is nil until the first one has been built from samples.
	vocabulary atomic.Pointer[vocabulary]
	samples    chan [][]byte
	// skippedSampleCount is the number of segments that precede the next sample.
	skippedSampleCount atomic.Int64
	// retrievals and repairs bound the memory of the segments that are being rebuilt.
	retrievals, repairs *semaphore.Weighted
	repairLimiter       *rate.Limiter

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// peer is the state that is kept for one replica index, the node's own included.
type peer struct {
	outbox        *outbox
	inbound       transport.InboundSlot
	quotaWarnings rate.Sometimes
	// fetches bounds the calls to the peer, and servedReads the calls from it.
	fetches, servedReads *semaphore.Weighted
}

// Open recovers the shards in config.Directory, and starts dispersal and repair.
func Open(config Config, membership *cluster.Membership) (*Service, error) {
	return openWithSettings(config, membership, newDefaultSettings())
}

func openWithSettings(config Config, membership *cluster.Membership, settings settings) (*Service, error) {
	settings.environment.Logger = config.Logger
	settings.environment = settings.environment.WithDefaults()
	config.Logger = settings.environment.Logger
	s := &Service{
		config: config, settings: settings, batcher: newBatcher(),
		samples:       make(chan [][]byte, sealerCount),
		retrievals:    semaphore.NewWeighted(maxConcurrentRetrievals),
		repairs:       semaphore.NewWeighted(1),
		repairLimiter: rate.NewLimiter(repairBytesPerSecond, repairBytesPerSecond),
	}
	var err error
	if s.coder, err = newCoder(membership.GetSize()); err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	fail := func(err error) {
		s.cancel()
		config.Fail(err)
	}
	if s.store, err = openShardStore(config.Directory, config.Self, settings, fail); err != nil {
		return nil, err
	}
	for range membership.GetSize() {
		s.peers = append(s.peers, &peer{
			quotaWarnings: rate.Sometimes{Interval: time.Minute},
			outbox:        newOutbox(settings.backlogBytes),
			fetches:       semaphore.NewWeighted(maxConcurrentFetches),
			servedReads:   semaphore.NewWeighted(maxConcurrentFetches + 1),
		})
	}
	s.links = transport.NewLinks(transport.LinksConfig{
		Self: config.Self, Key: config.Key, Addresses: config.Addresses, Run: s.runLink,
		DialOptions: []grpc.DialOption{grpc.WithIdleTimeout(idleTimeout)},
	})
	s.SetMembership(membership)
	s.workers.Go(s.runBatcher)
	s.workers.Go(s.runLocalDelivery)
	s.workers.Go(s.runVocabularyBuilder)
	s.workers.Go(s.runScrubber)
	s.workers.Go(func() { s.runRepair(s.ctx, config.Self, nil) })
	return s, nil
}

// SetMembership follows changes of keys and addresses. It does not block.
func (s *Service) SetMembership(membership *cluster.Membership) {
	s.membership.Store(membership)
	s.links.SetMembership(membership)
}

// Register makes server answer the peers' calls.
func (s *Service) Register(server *grpc.Server) {
	rpc.RegisterShardServiceServer(server, shardServer{service: s})
}

// Close stops the service. Every acknowledged shard is already durable, so a failure to save the
// index is only logged.
func (s *Service) Close() {
	s.cancel()
	s.links.Close()
	s.workers.Wait()
	if err := s.store.Close(); err != nil {
		s.config.Logger.Error("closing the rationale store failed", "error", err)
	}
}

func (s *Service) runLink(link *transport.Link) {
	var repair sync.WaitGroup
	repair.Go(func() { s.runRepair(link.Context, link.Peer, rpc.NewShardServiceClient(link.Connection)) })
	s.runRemoteDelivery(link)
	repair.Wait()
}

func (s *Service) countSentBytes(batch *wire.ShardBatch) {
	if s.config.SentBytes != nil {
		s.config.SentBytes.Add(float64(batch.SizeVT()))
	}
}
