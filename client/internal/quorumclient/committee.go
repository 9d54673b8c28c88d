package quorumclient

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
	// PollInterval is how often a blocked operation re-reads what the nodes have reported.
	PollInterval = 25 * time.Millisecond
	// maxReportAge exceeds the interval of an idle node's notifications.
	maxReportAge = 250 * time.Millisecond
)

// Committee is the client's state for one replica group.
type Committee struct {
	Runtime *Runtime
	Index   int
	Origin  string
	// Session routes the receipts of this client's batches.
	Session uint64
	nodes   [cluster.MaxReplicaCount]*Node
	voters  atomic.Pointer[Voters]

	epochs atomic.Pointer[epochchain.Chain]
	// epochVerificationMutex lets one goroutine verify a page that all nodes send at once.
	epochVerificationMutex sync.Mutex
	// epochsMutex serializes the changes of epochs, trusted and the connections, and guards isClosed.
	epochsMutex sync.Mutex
	isClosed    bool
	// saveError is set from a failed write of the trusted checkpoint until a write succeeds.
	saveError             atomic.Pointer[error]
	saveGuard             stallguard.Guard
	retiredSignersWarning sync.Once

	checkpoints *lru.Cache[string, checkpoint.Checkpoint]
	records     *lru.Cache[uint64, *ProvenRecord]
	trusted     atomic.Pointer[trustedCheckpoint]
	shown       shownLog

	EntryRanking, LogRanking, ReadRanking, RationaleRanking *Ranking

	LogPageLimit     logPageLimit
	ExportRoundLimit exportRoundLimit

	lookups *batcher[*Query]
	// lookupLatency is a moving average of the nanoseconds until a quorum answers a lookup.
	lookupLatency atomic.Int64

	Follower     *follower
	countReceipt func(*Node, *wire.BatchReceipt)
	revocations  revocationList
	archivedSize archivedSize

	// wasServed is set by the first notification or record. logVersion changes with each later generation.
	wasServed  atomic.Bool
	logVersion atomic.Uint64
}

// NewCommittee restores the saved state of the committee at index. It opens no connection.
func NewCommittee(runtime *Runtime, config *cluster.Config, index int) (*Committee, error) {
	chain, err := epochchain.New(config, index)
	if err != nil {
		return nil, err
	}
	c := &Committee{
		Runtime: runtime,
		Index:   index,
		Origin:  chain.GetMembership().Origin,
		Session: rand.Uint64(),
	}
	c.epochs.Store(chain)
	if err := c.loadTrustedCheckpoint(runtime.EpochDirectory); err != nil {
		return nil, err
	}
	if c.checkpoints, err = lru.New[string, checkpoint.Checkpoint](checkpointCacheSize); err != nil {
		return nil, err
	}
	if c.records, err = lru.New[uint64, *ProvenRecord](recordCacheSize); err != nil {
		return nil, err
	}
	for replica := range c.nodes {
		c.nodes[replica] = newNode(c, replica)
	}
	c.storeVoters(c.GetMembership())
	c.EntryRanking = newRanking(c, 250*time.Millisecond)
	c.LogRanking = newRanking(c, 20*time.Millisecond)
	c.ReadRanking = newRanking(c, 50*time.Millisecond)
	c.RationaleRanking = newRanking(c, HedgeDelay)
	c.lookups = newBatcher(c.getLookupInterval, maxLookupCount, c.sendLookups)
	c.Follower = newFollower(c)
	runtime.committees = append(runtime.committees, c)
	return c, nil
}

// ConnectNodes connects in the background, and passes each receipt that a node sends to CountReceipt.
func (c *Committee) ConnectNodes(countReceipt func(*Node, *wire.BatchReceipt)) error {
	c.countReceipt = countReceipt
	// An early epoch change must not race with the first connections.
	c.epochsMutex.Lock()
	defer c.epochsMutex.Unlock()
	for _, node := range c.GetVoters().Nodes {
		if err := node.dialReplica(c.GetMembership()); err != nil {
			return err
		}
	}
	c.Runtime.Workers.Go(c.Follower.followLog)
	return nil
}

// HasResponsiveQuorum reports whether a quorum of nodes is responsive.
func (c *Committee) HasResponsiveQuorum() bool {
	return c.HoldsForQuorum((*Node).IsResponsive)
}

// WaitForQuorum returns once a quorum has reported at most maxReportAge before the call, so that GetCertifiedSize is current.
func (c *Committee) WaitForQuorum(ctx context.Context) error {
	start := time.Now()
	hasRecentReport := func(n *Node) bool {
		report := n.getReport()
		return report != nil && start.Sub(report.receiveTime) <= maxReportAge
	}
	for !c.HoldsForQuorum(hasRecentReport) {
		if err := c.CheckAccess(); err != nil {
			return err
		}
		if err := c.Runtime.SleepUnlessClosed(ctx, PollInterval); err != nil {
			return c.ExplainFailure(err)
		}
	}
	return c.CheckAccess()
}

// GetCertifiedSize returns a log size that is certainly certified: the size that f+1 nodes have
// reported, or that a verified checkpoint proves.
func (c *Committee) GetCertifiedSize() uint64 {
	voters := c.GetVoters()
	sizes := make([]uint64, len(voters.Nodes))
	for index, node := range voters.Nodes {
		sizes[index] = node.certifiedSize.Load()
	}
	slices.Sort(sizes)
	return max(sizes[len(sizes)-voters.WeakQuorumSize], c.trusted.Load().Size)
}
