// Package repair rebuilds the shards that a holder lacks, and reports whether their redundancy is verified.
// It finds them in the peers' lists (listing.go), in the votes (scan.go) and by reading the disk (scrub.go).
package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/congestion"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
)

// wastedBytesPerSecond refills the token buckets of chargeWastedDownload.
const wastedBytesPerSecond = 256 << 10

// Config configures New.
type Config struct {
	// PollInterval separates the requests for a peer's new shards.
	PollInterval time.Duration
	// ScrubInterval separates the passes that verify every local shard.
	ScrubInterval time.Duration
	// BurstBytes is the capacity of each token bucket for wasted downloads.
	BurstBytes uint64
	// ListVotedSegments returns a page of the segments that votes name. It may be nil.
	ListVotedSegments func(cursor uint64) (VotedSegments, error)
	// RecordRoundTrip receives the duration of each poll.
	RecordRoundTrip func(peer int, duration time.Duration)
}

// Deliveries is what repair needs to know of dispersal.Receiver.
type Deliveries interface {
	HasRepairQuota(author uint32) bool
	GetBacklogStart(author uint32) uint64
}

// Repairer keeps one holder's shards complete. It is safe for concurrent use.
type Repairer struct {
	*clusterview.View
	ctx        context.Context
	config     Config
	store      *shardstore.Store
	collector  *retrieval.Collector
	deliveries Deliveries
	sources    []*sourceState

	// rebuildLock admits one source of missing shards at a time, and guards rebuildCongestion.
	rebuildLock       *semaphore.Weighted
	rebuildCongestion congestion.Window
	rebuildReports    rate.Sometimes

	// scannedVotePercent is the share of the votes whose segments the scan has looked up. A new disk must fetch them first.
	scannedVotePercent atomic.Uint64
	redundancy         atomic.Pointer[Redundancy]
	// coverage is nil unless the last scan was complete and left no required shard to rebuild.
	coverage atomic.Pointer[scanCoverage]
	// verifications passes to the next scan the channel for its result.
	verifications chan chan<- Verification

	// scrubbedHolders are those for which the scrubber has marked every misplaced shard. scrubSignal follows each change.
	scrubbedHolders atomic.Pointer[clusterview.Holders]
	scrubSignal     chan struct{}
}

// sourceState is kept for each replica index, the node's own included.
type sourceState struct {
	// wastedDownloads is charged, by author, for the segments that the peer listed and repair could not use.
	wastedDownloads []*rate.Limiter
	// storedBytes is the value in the peer's last page of segments.
	storedBytes atomic.Uint64
	// hasMissingShards is set while the node lacks shards that the peer has listed.
	hasMissingShards atomic.Bool
	// isCompared is set once this process has held all the shards that the peer lists.
	isCompared atomic.Bool
}

// New returns a repairer that stops when ctx ends.
func New(ctx context.Context, store *shardstore.Store, collector *retrieval.Collector, deliveries Deliveries, config Config) *Repairer {
	s := &Repairer{
		View: collector.View, ctx: ctx, config: config, store: store, collector: collector, deliveries: deliveries,
		rebuildLock:       semaphore.NewWeighted(1),
		rebuildCongestion: congestion.NewWindow(maxRebuildWindowBytes),
		verifications:     make(chan chan<- Verification),
		scrubSignal:       make(chan struct{}, 1),
		rebuildReports:    rate.Sometimes{Interval: 5 * time.Second},
	}
	s.redundancy.Store(&Redundancy{})
	for range cluster.MaxReplicaCount {
		source := &sourceState{}
		for range cluster.MaxReplicaCount {
			source.wastedDownloads = append(source.wastedDownloads, rate.NewLimiter(wastedBytesPerSecond, int(config.BurstBytes)))
		}
		s.sources = append(s.sources, source)
	}
	return s
}

// Run scrubs the disk and scans for missing shards until the repairer stops.
func (s *Repairer) Run() {
	var workers sync.WaitGroup
	workers.Go(s.runScrubber)
	workers.Go(s.runScans)
	workers.Wait()
}
