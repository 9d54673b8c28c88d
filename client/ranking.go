package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// latencyTolerance is a difference between two nodes that is too small to act on.
const latencyTolerance = 15 * time.Millisecond

// minDemotedScore ranks a demoted node behind every node that answers within the longest resend timeout.
const minDemotedScore = 2 * time.Second

// ranking orders the nodes of a committee by their latency in one role.
//
// A demoted node moves behind all others and gets no probe traffic. At least n-f nodes are
// honest, so the front of the order can always be filled without it, and a faulty node costs
// another timeout only after the nodes before it have failed too.
type ranking struct {
	mutex  sync.Mutex
	nodes  []*node
	scores []time.Duration
	// Nodes with equal scores are ranked in rotation from firstIndex.
	firstIndex int
	// measured holds the nodes whose score is an average of samples. used also holds the demoted.
	measured, used replicaset.Set
	// overdueTimes holds the time at which each node was last overdue in a hedgedCall.
	overdueTimes [cluster.MaxReplicaCount]time.Time
	// slowReplyTimes holds the time of each node's last latency of at least congestedHedgeDelay.
	slowReplyTimes [cluster.MaxReplicaCount]time.Time
}

// newRanking starts every node at the prior score, in a random rotation that spreads clients over
// the nodes.
func newRanking(nodes []*node, prior time.Duration) *ranking {
	r := &ranking{nodes: nodes, scores: slices.Repeat([]time.Duration{prior}, len(nodes))}
	r.startRotationAt(rand.IntN(len(nodes)))
	return r
}

// startRotationAt ranks the nodes with equal scores in rotation from firstIndex.
func (r *ranking) startRotationAt(firstIndex int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.firstIndex = firstIndex
}

func (r *ranking) recordLatency(n *node, latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if latency >= congestedHedgeDelay {
		r.slowReplyTimes[n.index] = time.Now()
	}
	if r.measured.Contains(n.index) {
		latency = r.scores[n.index] + (latency-r.scores[n.index])/4
	}
	r.scores[n.index] = latency
	r.measured.Add(n.index)
	r.used.Add(n.index)
	// An unused node replaces one that is much slower than the fastest, even within the timeouts.
	for _, other := range r.nodes {
		if !r.used.Contains(other.index) {
			r.scores[other.index] = min(r.scores[other.index], 2*latency+latencyTolerance)
		}
	}
}

func (r *ranking) demoteNode(n *node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.scores[n.index] = max(slices.Max(r.scores), minDemotedScore) + time.Microsecond
	r.measured.Remove(n.index)
	r.used.Add(n.index)
}

func (r *ranking) recordOverdue(n *node) {
	r.demoteNode(n)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.overdueTimes[n.index] = time.Now()
}

func (r *ranking) countOverdueNodes() int { return r.countRecentTimes(r.overdueTimes[:]) }

func (r *ranking) countSlowNodes() int { return r.countRecentTimes(r.slowReplyTimes[:]) }

// countRecentTimes returns the number of nodes whose element of eventTimes is within congestionMemory.
func (r *ranking) countRecentTimes(eventTimes []time.Time) (nodeCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, eventTime := range eventTimes[:len(r.nodes)] {
		if time.Since(eventTime) < congestionMemory {
			nodeCount++
		}
	}
	return nodeCount
}

// chooseNode returns a random one of the best choiceCount nodes outside excluded, or nil if
// there is none. It chooses an unresponsive node only if no responsive one is left.
func (r *ranking) chooseNode(excluded replicaset.Set, choiceCount int) *node {
	best := r.listBestNodes(excluded, choiceCount)
	if len(best) == 0 {
		return nil
	}
	return best[rand.IntN(len(best))]
}

func (r *ranking) listBestNodes(excluded replicaset.Set, maxCount int) []*node {
	var responsive, unresponsive replicaset.Set
	for _, n := range r.nodes {
		switch {
		case excluded.Contains(n.index):
		case n.isResponsive():
			responsive.Add(n.index)
		default:
			unresponsive.Add(n.index)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ranked := cmp.Or(responsive, unresponsive).RankMembers(r.firstIndex-1, func(index int) time.Duration { return r.scores[index] })
	best := make([]*node, min(maxCount, len(ranked)))
	for position := range best {
		best[position] = r.nodes[ranked[position]]
	}
	return best
}
