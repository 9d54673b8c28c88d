package quorumclient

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

// Ranking orders the voters of a committee by their latency in one role.
//
// A demoted node moves behind all others and gets no probe traffic. At least n-f nodes are
// honest, so the front of the order can always be filled without it, and a faulty node costs
// another timeout only after the nodes before it have failed too.
type Ranking struct {
	committee *Committee
	mutex     sync.Mutex
	// scores is indexed by replica.
	scores []time.Duration
	// Nodes with equal scores are ranked in rotation from firstIndex.
	firstIndex int
	// measured holds the nodes whose score is an average of samples. used also holds the demoted.
	measured, used replicaset.Set
	// overdueTimes holds the time at which each node was last overdue in a HedgedCall.
	overdueTimes [cluster.MaxReplicaCount]time.Time
	// slowReplyTimes holds the time of each node's last latency of at least CongestedHedgeDelay.
	slowReplyTimes [cluster.MaxReplicaCount]time.Time
}

// newRanking starts every node at the prior score, in a random rotation that spreads clients over
// the nodes.
func newRanking(c *Committee, prior time.Duration) *Ranking {
	r := &Ranking{committee: c, scores: slices.Repeat([]time.Duration{prior}, cluster.MaxReplicaCount)}
	nodes := c.GetVoters().Nodes
	r.StartRotationAt(nodes[rand.IntN(len(nodes))].Index)
	return r
}

// StartRotationAt ranks the nodes with equal scores in rotation from firstIndex.
func (r *Ranking) StartRotationAt(firstIndex int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.firstIndex = firstIndex
}

// RecordLatency adds a sample to the score of n.
func (r *Ranking) RecordLatency(n *Node, latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if latency >= CongestedHedgeDelay {
		r.slowReplyTimes[n.Index] = time.Now()
	}
	if r.measured.Contains(n.Index) {
		latency = r.scores[n.Index] + (latency-r.scores[n.Index])/4
	}
	r.scores[n.Index] = latency
	r.measured.Add(n.Index)
	r.used.Add(n.Index)
	// An unused node replaces one that is much slower than the fastest, even within the timeouts.
	for _, other := range r.committee.GetVoters().Nodes {
		if !r.used.Contains(other.Index) {
			r.scores[other.Index] = min(r.scores[other.Index], 2*latency+latencyTolerance)
		}
	}
}

// DemoteNode moves n behind all other nodes.
func (r *Ranking) DemoteNode(n *Node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.scores[n.Index] = max(slices.Max(r.scores), minDemotedScore) + time.Microsecond
	r.measured.Remove(n.Index)
	r.used.Add(n.Index)
}

func (r *Ranking) recordOverdue(n *Node) {
	r.DemoteNode(n)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.overdueTimes[n.Index] = time.Now()
}

func (r *Ranking) countOverdueNodes() int { return r.countRecentTimes(r.overdueTimes[:]) }

func (r *Ranking) countSlowNodes() int { return r.countRecentTimes(r.slowReplyTimes[:]) }

// countRecentTimes returns the number of nodes whose element of eventTimes is within congestionMemory.
func (r *Ranking) countRecentTimes(eventTimes []time.Time) (nodeCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.committee.GetVoters().Set.All() {
		if time.Since(eventTimes[index]) < congestionMemory {
			nodeCount++
		}
	}
	return nodeCount
}

// ChooseNode returns a random one of the best choiceCount nodes outside excluded, or nil if
// there is none. It chooses an unresponsive node only if no responsive one is left.
func (r *Ranking) ChooseNode(excluded replicaset.Set, choiceCount int) *Node {
	best := r.ListBestNodes(excluded, choiceCount)
	if len(best) == 0 {
		return nil
	}
	return best[rand.IntN(len(best))]
}

// ListBestNodes returns at most maxCount nodes outside excluded, best first.
func (r *Ranking) ListBestNodes(excluded replicaset.Set, maxCount int) []*Node {
	var responsive, unresponsive replicaset.Set
	for _, n := range r.committee.GetVoters().Nodes {
		switch {
		case excluded.Contains(n.Index):
		case n.IsResponsive():
			responsive.Add(n.Index)
		default:
			unresponsive.Add(n.Index)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ranked := cmp.Or(responsive, unresponsive).RankMembers(r.firstIndex-1, r.computeCostLocked)
	best := make([]*Node, min(maxCount, len(ranked)))
	for position := range best {
		best[position] = r.committee.nodes[ranked[position]]
	}
	return best
}

// computeCostLocked prefers the nodes of the client's site. A score cannot show them, because the wait for
// a commit hides the round trip, and only the nodes in use have samples. Demoted nodes keep their order.
func (r *Ranking) computeCostLocked(index int) time.Duration {
	return max(r.scores[index], min(r.scores[index]+r.committee.nodes[index].getSiteDelay(), minDemotedScore))
}
