package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/stallguard"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	recordCacheSize     = 32 << 10
	checkpointCacheSize = 256
	// pollInterval is how often a blocked operation re-reads what the nodes have reported.
	pollInterval = 25 * time.Millisecond
	// maxReportAge exceeds the interval of an idle node's notifications.
	maxReportAge = 250 * time.Millisecond
)

// committee is the client's state for one replica group.
type committee struct {
	runtime *clientRuntime
	index   int
	origin  string
	// quorum is n-f. weakQuorumSize is f+1, the fewest nodes that include an honest one.
	quorum, weakQuorumSize int
	// session routes the receipts of this client's batches.
	session uint64
	nodes   []*node

	epochs atomic.Pointer[epochchain.Chain]
	// epochsMutex serializes the changes of epochs, trusted and the connections, and guards isClosed.
	epochsMutex sync.Mutex
	isClosed    bool
	// saveError is set from a failed write of the trusted checkpoint until a write succeeds.
	saveError             atomic.Pointer[error]
	saveGuard             stallguard.Guard
	retiredSignersWarning sync.Once

	checkpoints *lru.Cache[string, checkpoint.Checkpoint]
	records     *lru.Cache[uint64, *provenRecord]
	trusted     atomic.Pointer[trustedCheckpoint]

	entryRanking, logRanking, readRanking, rationaleRanking *ranking

	logPageLimit logPageLimit

	lookups *batcher[*query]
	// lookupLatency is a moving average of the nanoseconds until a quorum answers a lookup.
	lookupLatency atomic.Int64

	follower     *follower
	countReceipt func(*node, *wire.BatchReceipt)
	revocations  revocationList

	// wasServed is set by the first notification or record. logVersion changes with each later generation.
	wasServed  atomic.Bool
	logVersion atomic.Uint64
}

// newCommittee restores the saved state of the committee at index. It opens no connection.
func newCommittee(runtime *clientRuntime, config *cluster.Config, index int) (*committee, error) {
	chain, err := epochchain.New(config, index)
	if err != nil {
		return nil, err
	}
	membership := chain.GetMembership()
	c := &committee{
		runtime:        runtime,
		index:          index,
		origin:         membership.Origin,
		quorum:         membership.GetQuorum(),
		weakQuorumSize: membership.GetFaultLimit() + 1,
		session:        rand.Uint64(),
	}
	c.epochs.Store(chain)
	if err := c.loadTrustedCheckpoint(runtime.EpochDirectory); err != nil {
		return nil, err
	}
	if c.checkpoints, err = lru.New[string, checkpoint.Checkpoint](checkpointCacheSize); err != nil {
		return nil, err
	}
	if c.records, err = lru.New[uint64, *provenRecord](recordCacheSize); err != nil {
		return nil, err
	}
	for replica := range membership.Replicas {
		c.nodes = append(c.nodes, newNode(c, replica))
	}
	c.entryRanking = newRanking(c.nodes, 250*time.Millisecond)
	c.logRanking = newRanking(c.nodes, 20*time.Millisecond)
	c.readRanking = newRanking(c.nodes, 50*time.Millisecond)
	c.rationaleRanking = newRanking(c.nodes, hedgeDelay)
	c.lookups = newBatcher(c.getLookupInterval, maxLookupCount, c.sendLookups)
	c.follower = newFollower(c)
	runtime.committees = append(runtime.committees, c)
	return c, nil
}

// connectNodes connects in the background, and passes each receipt that a node sends to countReceipt.
func (c *committee) connectNodes(countReceipt func(*node, *wire.BatchReceipt)) error {
	c.countReceipt = countReceipt
	// An early epoch change must not race with the first connections.
	c.epochsMutex.Lock()
	defer c.epochsMutex.Unlock()
	for _, node := range c.nodes {
		if err := node.dialReplica(c.getMembership()); err != nil {
			return err
		}
	}
	c.runtime.workers.Go(c.follower.followLog)
	return nil
}

func (c *committee) countNodes(predicate func(*node) bool) int {
	count := 0
	for _, node := range c.nodes {
		if predicate(node) {
			count++
		}
	}
	return count
}

func (c *committee) hasResponsiveQuorum() bool {
	return c.countNodes((*node).isResponsive) >= c.quorum
}

// waitForQuorum returns once a quorum has reported at most maxReportAge before the call, so that getCertifiedSize is current.
func (c *committee) waitForQuorum(ctx context.Context) error {
	start := time.Now()
	hasRecentReport := func(n *node) bool {
		report := n.getReport()
		return report != nil && start.Sub(report.receiveTime) <= maxReportAge
	}
	for c.countNodes(hasRecentReport) < c.quorum {
		if err := c.checkAccess(); err != nil {
			return err
		}
		if err := c.runtime.sleepUnlessClosed(ctx, pollInterval); err != nil {
			return c.explainFailure(err)
		}
	}
	return c.checkAccess()
}

// getCertifiedSize returns a log size that is certainly certified: the size that f+1 nodes have
// reported, or that a verified checkpoint proves.
func (c *committee) getCertifiedSize() uint64 {
	sizes := make([]uint64, len(c.nodes))
	for index, node := range c.nodes {
		sizes[index] = node.certifiedSize.Load()
	}
	slices.Sort(sizes)
	return max(sizes[len(sizes)-c.weakQuorumSize], c.trusted.Load().Size)
}
