package rationale

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

// idleTimeout closes unused streams. Their connections stay open.
const idleTimeout = 4 * time.Second

var (
	// ErrClosed is the error of a call that Close or a storage failure interrupted.
	ErrClosed = errors.New("the rationale service has stopped")
	// ErrUnavailable means that the reachable replicas cannot rebuild a reply.
	ErrUnavailable = errors.New("the rationale is unavailable")
	// ErrDropped means that the reply is older than the retention horizon.
	ErrDropped = errors.New("the rationale was dropped by retention")
	// ErrNoQuorum accompanies ErrUnavailable when too few replicas answered to tell whether the
	// reply exists.
	ErrNoQuorum = errors.New("too few replicas answered to tell whether it exists")
	// ErrHoldersUnreachable is an ErrNoQuorum after a quorum has answered. The other holders may be
	// stopped or Byzantine, so a caller can neither wait for them nor conclude that the reply was withheld.
	ErrHoldersUnreachable = fmt.Errorf("the unreachable holders may have the missing shards, so %w", ErrNoQuorum)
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
	ListVotedSegments func(cursor uint64) (VotedSegments, error)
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
	// burstBytes is the capacity of each of an author's token buckets.
	burstBytes uint64
	// readBytesPerSecond is the rate and the capacity of the token bucket for the reads of each peer. A
	// rebuild at 100 MiB/s downloads 67 MiB/s from each of 12 holders.
	readBytesPerSecond int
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
		burstBytes: 256 << 20, pollInterval: 30 * time.Second, scrubInterval: storage.ScrubInterval, readBytesPerSecond: 96 << 20, readClock: time.Now,
	}
}

// Locator identifies one reply among those of its author.
type Locator struct {
	Segment uint64
	// Digest is the SHA-256 hash of the reply.
	Digest [32]byte
}

// LedgerState is what the service needs to know of the node's ledger.
type LedgerState struct {
	// AdmissionCount is the number of attempts that were admitted in all. It sets each author's quota.
	AdmissionCount uint64
	// Time is the ledger's current time.
	Time time.Time
	// RetentionHorizon is not after the admission of any attempt whose rationales are kept. The segments
	// that were sealed before it are deleted. The zero value keeps all.
	RetentionHorizon time.Time
	Excluded         replicaset.Set
}

// Service is one replica's part of the rationale store. It is safe for concurrent use.
type Service struct {
	config      Config
	settings    settings
	membership  atomic.Pointer[cluster.Membership]
	ledgerState atomic.Pointer[LedgerState]
	startTime   time.Time
	coder       *coder
	store       *shardStore
	links       *transport.Links
	peers       []*peer

	batcher batcher
	// vocabulary is nil until the first one has been built from samples.
	vocabulary atomic.Pointer[vocabulary]
	samples    chan [][]byte
	// skippedSampleCount is the number of segments that precede the next sample.
	skippedSampleCount atomic.Int64

	downloads *downloadLimiter

	// rebuildTurn admits one source of missing shards at a time, and guards rebuildCongestion.
	rebuildTurn       *semaphore.Weighted
	rebuildCongestion congestionWindow
	rebuildReports    rate.Sometimes
	cutoffChanged     chan struct{}

	startupCheck startupCheck
	redundancy   atomic.Pointer[Redundancy]
	// surveyedDamageCount is the damageTracker.reportCount that the last survey has covered. It is nil unless
	// that survey was complete and left no required shard to rebuild.
	surveyedDamageCount atomic.Pointer[uint64]

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// peer is the state that is kept for one replica index, the node's own included.
type peer struct {
	index         int
	outbox        *outbox
	inbound       transport.InboundSlot
	quotaWarnings rate.Sometimes
	// fetches bounds the calls to the peer, and servedReads the calls from it.
	fetches, servedReads *semaphore.Weighted
	// servedBytes is charged for the calls from the peer.
	servedBytes *rate.Limiter
	// retrievals bounds the calls of Retrieve for the peer's replies.
	retrievals   *transport.FairSemaphore
	vocabularies *lru.Cache[Locator, []byte]
	lastFetch    atomic.Pointer[fetchRecord]

	// spentTransferTokens belongs to the stream that inbound has admitted.
	spentTransferTokens uint64
	// wastedDownloads is charged, by author, for the segments that the peer listed and repair could not use.
	wastedDownloads []*rate.Limiter
	// backlogStart is the value in the last batch of that stream, and 0 while there is no stream.
	backlogStart atomic.Uint64
	// transferDuration is the time.Duration that the last batch to the peer spent in the network.
	transferDuration atomic.Int64
	// baseRoundTrip samples the batches to the peer, and the polls of its list, which continue on an idle node.
	baseRoundTrip baseRoundTrip
	// storedBytes is the value in the peer's last page of segments.
	storedBytes atomic.Uint64
	// hasMissingShards is set while the node lacks shards that the peer has listed.
	hasMissingShards atomic.Bool
	// isCompared is set once this process has held all the shards that the peer lists.
	isCompared atomic.Bool
}

// Open recovers the shards in config.Directory, and starts dispersal and repair.
func Open(config Config, membership *cluster.Membership) (*Service, error) {
	settings := newDefaultSettings()
	settings.environment.FileSystem = config.FileSystem
	return openWithSettings(config, membership, settings)
}

func openWithSettings(config Config, membership *cluster.Membership, settings settings) (*Service, error) {
	settings.environment.Logger = config.Logger
	settings.environment = settings.environment.WithDefaults()
	config.Logger = settings.environment.Logger
	s := &Service{
		config: config, settings: settings, batcher: newBatcher(),
		startTime:         settings.readClock(),
		coder:             newCoder(membership.GetSize(), false),
		samples:           make(chan [][]byte, sealerCount),
		downloads:         newDownloadLimiter(),
		rebuildTurn:       semaphore.NewWeighted(1),
		rebuildCongestion: newCongestionWindow(maxRebuildWindowBytes),
		rebuildReports:    rate.Sometimes{Interval: 5 * time.Second},
		cutoffChanged:     make(chan struct{}, 1),
	}
	s.ledgerState.Store(&LedgerState{})
	s.redundancy.Store(&Redundancy{})
	var err error
	s.ctx, s.cancel = context.WithCancel(context.Background())
	fail := func(err error) {
		s.cancel()
		config.Fail(err)
	}
	if s.store, err = openShardStore(config.Directory, config.Self, settings, fail); err != nil {
		return nil, err
	}
	for index := range membership.GetSize() {
		s.peers = append(s.peers, &peer{
			index:         index,
			quotaWarnings: rate.Sometimes{Interval: time.Minute},
			outbox:        newOutbox(settings.backlogBytes),
			fetches:       semaphore.NewWeighted(maxConcurrentFetches),
			servedReads:   semaphore.NewWeighted(maxConcurrentFetches + 1),
			servedBytes:   rate.NewLimiter(rate.Limit(settings.readBytesPerSecond), settings.readBytesPerSecond),
			retrievals:    transport.NewFairSemaphore(maxAuthorRetrievals),
		})
		s.peers[index].vocabularies, _ = lru.New[Locator, []byte](maxCachedVocabularies) // Only a size below 1 fails.
		s.peers[index].lastFetch.Store(&fetchRecord{})
		for range membership.GetSize() {
			s.peers[index].wastedDownloads = append(s.peers[index].wastedDownloads, rate.NewLimiter(transferBytesPerSecond, int(settings.burstBytes)))
		}
	}
	s.links = transport.NewLinks(transport.LinksConfig{
		Self: config.Self, Key: config.Key, Addresses: config.Addresses, Dialer: config.Dialer, Relay: config.Relay, Run: s.runLink,
		DialOptions: append([]grpc.DialOption{grpc.WithIdleTimeout(0)}, config.DialOptions...),
	})
	s.SetMembership(membership)
	s.workers.Go(s.runBatcher)
	s.workers.Go(s.runLocalDelivery)
	s.workers.Go(s.runVocabularyBuilder)
	s.workers.Go(s.runScrubber)
	s.workers.Go(s.runRetention)
	s.workers.Go(s.runSurveys)
	return s, nil
}

// SetMembership follows changes of keys and addresses. It does not block.
func (s *Service) SetMembership(membership *cluster.Membership) {
	s.membership.Store(membership)
	s.links.SetMembership(membership)
}

// SetLedgerState follows the ledger. It does not block.
func (s *Service) SetLedgerState(state LedgerState) {
	if previous := s.ledgerState.Swap(&state); !previous.RetentionHorizon.Equal(state.RetentionHorizon) {
		wakeup.Send(s.cutoffChanged)
	}
}

func (s *Service) isExcluded(replica int) bool {
	return s.ledgerState.Load().Excluded.Contains(replica)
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
	var workers sync.WaitGroup
	workers.Go(link.KeepConnected)
	workers.Go(func() { s.runRepair(link.Context, link.Peer, rpc.NewShardServiceClient(link.Connection)) })
	s.runRemoteDelivery(link)
	workers.Wait()
}

// countSentBytes omits a relayed batch, which the relay counts.
func (s *Service) countSentBytes(receiver int, batch *wire.ShardBatch) {
	if s.config.SentBytes != nil && !s.isRelayed(receiver) {
		s.config.SentBytes.Add(float64(batch.SizeVT()))
	}
}
