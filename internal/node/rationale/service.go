package rationale

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/dispersal"
	"github.com/lorvane/quorate/internal/node/rationale/repair"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

// Config configures Open.
type Config struct {
	Directory string
	Self      int
	Key       ed25519.PrivateKey
	// Addresses overrides the addresses of the membership.
	Addresses   map[int]string
	DialOptions []grpc.DialOption
	// FileSystem is nil for that of the operating system.
	FileSystem vfs.FS
	// Dialer is nil for TCP.
	Dialer transport.Dialer
	// Relay connects to the peers to which the direct path fails. It may be nil.
	Relay *transport.Relay
	// SentBytes counts the shards sent to peers. It may be nil.
	SentBytes prometheus.Counter
	Logger    *slog.Logger
	// ListVotedSegments returns a page of the segments that the ledger's votes name. The first cursor is 0.
	// It may be nil.
	ListVotedSegments func(cursor uint64) (repair.VotedSegments, error)
	// Fail receives the first failed write or fsync, after which the service stores nothing. It
	// must stop the node, and must not wait for Close.
	Fail func(error)
}

// settings holds the parameters that only tests change. The Config types that receive them describe them.
type settings struct {
	environment    storage.Environment
	fileBytes      int64
	backlogBytes   int
	baseQuotaBytes uint64
	burstBytes     uint64
	// readBytesPerSecond is the rate and the capacity of the token bucket for the reads of each peer. A
	// rebuild at 100 MiB/s downloads 67 MiB/s from each of 12 holders.
	readBytesPerSecond     int
	sampleBytes            int
	dictionarySegmentCount int64
	pollInterval           time.Duration
	scrubInterval          time.Duration
	readClock              func() time.Time
}

func newDefaultSettings() settings {
	return settings{
		fileBytes: shardstore.DefaultFileBytes, backlogBytes: 8 << 20, baseQuotaBytes: 256 << 20, sampleBytes: 4 << 20, dictionarySegmentCount: 4096,
		burstBytes: 256 << 20, pollInterval: 30 * time.Second, scrubInterval: storage.ScrubInterval, readBytesPerSecond: 96 << 20, readClock: time.Now,
	}
}

// Service is one replica's part of the rationale store. It is safe for concurrent use.
type Service struct {
	view       *clusterview.View
	store      *shardstore.Store
	links      *transport.Links
	disperser  *dispersal.Disperser
	receiver   *dispersal.Receiver
	retriever  *retrieval.Retriever
	readServer *retrieval.Server
	repairer   *repair.Repairer

	cutoffChanged chan struct{}
	// candidateCursors belongs to EraseTaggedReplies, and is indexed by author.
	candidateCursors [cluster.MaxReplicaCount]candidateCursor

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// Open recovers the shards in config.Directory, and starts dispersal and repair.
func Open(config Config, membership *cluster.Membership) (*Service, error) {
	settings := newDefaultSettings()
	settings.environment.FileSystem = config.FileSystem
	return openWithSettings(config, membership, settings)
}

func openWithSettings(config Config, membership *cluster.Membership, settings settings) (*Service, error) {
	settings.environment.Logger = config.Logger
	environment := settings.environment.WithDefaults()
	s := &Service{cutoffChanged: make(chan struct{}, 1), view: clusterview.New(clusterview.Config{
		Self: config.Self, Relay: config.Relay, SentBytes: config.SentBytes,
		Logger: environment.Logger, ReadClock: settings.readClock,
	}, membership)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	fail := func(err error) {
		s.cancel()
		config.Fail(err)
	}
	var err error
	s.store, err = shardstore.Open(shardstore.Config{Environment: environment, Directory: config.Directory, Self: config.Self, FileBytes: settings.fileBytes, Fail: fail})
	if err != nil {
		return nil, err
	}
	s.links = transport.NewLinks(transport.LinksConfig{
		Self: config.Self, Key: config.Key, Addresses: config.Addresses, Dialer: config.Dialer, Relay: config.Relay, Run: s.runLink,
		DialOptions: append([]grpc.DialOption{grpc.WithIdleTimeout(0)}, config.DialOptions...),
	})
	s.disperser = dispersal.NewDisperser(s.ctx, s.view, s.store, dispersal.Config{
		BacklogBytes: settings.backlogBytes, SampleBytes: settings.sampleBytes, DictionarySegmentCount: settings.dictionarySegmentCount,
	})
	s.receiver = dispersal.NewReceiver(s.view, s.store, dispersal.ReceiverConfig{BaseQuotaBytes: settings.baseQuotaBytes, BurstBytes: settings.burstBytes})
	collector := retrieval.NewCollector(s.view, s.store, s.links)
	s.retriever = retrieval.NewRetriever(s.ctx, collector)
	s.readServer = retrieval.NewServer(s.view, s.store, settings.readBytesPerSecond)
	s.repairer = repair.New(s.ctx, s.store, collector, s.receiver, repair.Config{
		PollInterval: settings.pollInterval, ScrubInterval: settings.scrubInterval, BurstBytes: settings.burstBytes,
		ListVotedSegments: config.ListVotedSegments, RecordRoundTrip: s.disperser.RecordRoundTrip,
	})
	s.SetMembership(membership)
	s.workers.Go(s.disperser.Run)
	s.workers.Go(s.repairer.Run)
	s.workers.Go(func() { s.runRetention(settings.pollInterval) })
	return s, nil
}

// Disperse is [dispersal.Disperser.Disperse].
func (s *Service) Disperse(ctx context.Context, text []byte) (codec.Locator, error) {
	return s.disperser.Disperse(ctx, text)
}

// OfferSample is [dispersal.Disperser.OfferSample].
func (s *Service) OfferSample(originalID string, reply []byte) {
	s.disperser.OfferSample(originalID, reply)
}

// CanDisperse is [dispersal.Disperser.CanDisperse].
func (s *Service) CanDisperse() bool { return s.disperser.CanDisperse() }

// HasSpareCapacity calls dispersal.Disperser.HasSpareCapacity.
func (s *Service) HasSpareCapacity() bool { return s.disperser.HasSpareCapacity() }

// GetNextRelease is [dispersal.Disperser.GetNextRelease].
func (s *Service) GetNextRelease() timing.Release { return s.disperser.GetNextRelease() }

// Retrieve is [retrieval.Retriever.Retrieve].
func (s *Service) Retrieve(ctx context.Context, author int, locator codec.Locator) ([]byte, error) {
	return s.retriever.Retrieve(ctx, author, locator)
}

// RetrieveSegments is [retrieval.Retriever.RetrieveSegments].
func (s *Service) RetrieveSegments(ctx context.Context, segments []*wire.ShardSummary) ([]*wire.PackedSegment, error) {
	return s.retriever.RetrieveSegments(ctx, segments)
}

// GetHealth is [repair.Repairer.GetHealth].
func (s *Service) GetHealth() repair.Health { return s.repairer.GetHealth() }

// IsHolder reports whether the node is a voter, and so holds shards.
func (s *Service) IsHolder() bool { return s.view.IsVoter(s.view.Self) }

// VerifyShards returns the evidence on which a change of the voters may count this node as a holder. The caller must have
// completed its erasures, except those that stalledErasures describes.
func (s *Service) VerifyShards(ctx context.Context, stalledErasures repair.Unresolved) (*wire.ShardVerification, error) {
	verification, err := s.repairer.Verify(ctx)
	if err != nil {
		return nil, err
	}
	verification.Merge(stalledErasures)
	// The segments of f faulty authors must not prevent their removal.
	if holders := s.view.GetHolders(); (verification.Authors & holders.Voters).Count() > holders.FaultLimit {
		verification.State = wire.ShardVerification_STATE_NEEDS_HOLDERS
	}
	return &wire.ShardVerification{
		State: verification.State, UnreplicatedHolders: uint64(verification.UnreplicatedHolders),
		HasHighRateSegments: s.store.HasHighRateShards(s.view.GetRetentionCutoff()),
	}, nil
}

// SetMembership follows changes of keys, addresses and voters. It does not block.
func (s *Service) SetMembership(membership *cluster.Membership) {
	s.links.SetMembership(membership)
	s.view.SetMembership(membership)
}

// SetLedgerState follows the ledger. It does not block.
func (s *Service) SetLedgerState(state clusterview.LedgerState) {
	if previous := s.view.SwapLedgerState(state); !previous.RetentionHorizon.Equal(state.RetentionHorizon) {
		wakeup.Send(s.cutoffChanged)
	}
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
		s.view.Logger.Error("closing the rationale store failed", "error", err)
	}
}

func (s *Service) runLink(link *transport.Link) {
	var workers sync.WaitGroup
	workers.Go(link.KeepConnected)
	workers.Go(func() { s.repairer.FollowPeer(link.Context, link.Peer, rpc.NewShardServiceClient(link.Connection)) })
	s.disperser.RunDelivery(link)
	workers.Wait()
}
