package eviction_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

// delayedDisperser returns the result of its first dispersal only once released is closed, as if the node had been cut off.
type delayedDisperser struct {
	voter.Disperser
	callCount *atomic.Int32
	released  chan struct{}
}

func (d delayedDisperser) Disperse(ctx context.Context, text []byte) (codec.Locator, error) {
	isFirst := d.callCount.Add(1) == 1
	locator, err := d.Disperser.Disperse(ctx, text)
	if isFirst {
		select {
		case <-d.released:
		case <-ctx.Done():
		}
	}
	return locator, err
}

// delayedVoteReplica adds its first vote only with the first other one after released is closed.
type delayedVoteReplica struct {
	node.Replica
	released chan struct{}
	segment  *atomic.Uint64
	// detectionTime is when the node has found a stale vote.
	detectionTime *time.Time
	hasVoted      bool
	delayedVote   *wire.Vote
}

func (r *delayedVoteReplica) HasLateVoteBefore(cutoff uint64) bool {
	isStale := r.Replica.HasLateVoteBefore(cutoff)
	if isStale {
		*r.detectionTime = time.Now()
	}
	return isStale
}

func (r *delayedVoteReplica) AddVote(vote *wire.Vote) {
	if !r.hasVoted {
		r.hasVoted, r.delayedVote = true, vote
		r.segment.Store(vote.RationaleSegment)
		return
	}
	select {
	case <-r.released:
		if r.delayedVote != nil {
			r.Replica.AddVote(r.delayedVote)
			r.delayedVote = nil
		}
	default:
	}
	r.Replica.AddVote(vote)
}

// Both replicas have dispersed their replies on a claim that the others have since evicted.
func TestVoteAfterTheEvictionOfItsSegmentKeepsItsRationale(t *testing.T) {
	selection.SkipUnlessSelected(t)
	const dispersingReplica, votingReplica = 11, 12
	released, incarnationCount, delayedSegment := make(chan struct{}), new(atomic.Int32), new(atomic.Uint64)
	var detectionTime time.Time
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{
		NodeCount: 13,
		ConfigureScenario: func(s *scenario.Scenario) {
			s.Adversaries = []scenario.Adversary{{Replicas: []int{3, 6}, Behavior: "flip"}}
		},
		ConfigureNode: func(nodeIndex int, options *node.Options) {
			switch openReplica := options.OpenReplica; nodeIndex {
			case dispersingReplica:
				options.Hooks.WrapDisperser = func(inner voter.Disperser) voter.Disperser {
					return delayedDisperser{inner, new(atomic.Int32), released}
				}
			case votingReplica:
				options.OpenReplica = func(config replica.Config, store kv.LoggedStore) (node.Replica, error) {
					opened, err := openReplica(config, store)
					if incarnationCount.Add(1) > 1 {
						// A drain waits that long for the stale vote. Without one, the open calls would be drawn again.
						assert.GreaterOrEqual(t, time.Since(detectionTime), 2*time.Second, "the voter must drain before the restart")
						return opened, err
					}
					return &delayedVoteReplica{Replica: opened, released: released, segment: delayedSegment, detectionTime: &detectionTime}, err
				}
			}
		},
	})
	c.decideClaims(1)
	// A segment counts as stale after 20 s.
	staleTime := time.Now().Add(22 * time.Second)
	time.Sleep(2 * time.Second)
	c.startArchiver()
	c.waitUntilEvicted()
	time.Sleep(time.Until(staleTime))
	// The voting replica judges its segment by the ledger's time.
	for delayedSegment.Load() == 0 || c.results[len(c.results)-1].Decision.Time.Before(time.Unix(21, int64(delayedSegment.Load()))) {
		c.decideClaims(1)
		time.Sleep(200 * time.Millisecond)
	}
	close(released)
	c.decideClaims(1)

	var bundle *verify.AuditBundle
	require.Eventually(t, func() (isComplete bool) {
		var err error
		bundle, err = c.client.GetAudit(t.Context(), c.results[0].Decision.ClaimID)
		return err == nil && len(bundle.Votes) == len(c.Nodes)
	}, testTimeout, 200*time.Millisecond)
	hasRationale := map[int]bool{}
	for _, vote := range bundle.Votes {
		hasRationale[vote.Replica] = vote.Rationale != nil
	}
	require.True(t, hasRationale[dispersingReplica])
	require.True(t, hasRationale[votingReplica])
}
