package consensus

import (
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// busyRoundItemCount items in a round double the round interval.
const busyRoundItemCount = 1000

// Proposal is the next block that the caller must sign.
type Proposal struct {
	Round uint64
	// Parents is sorted.
	Parents []block.Reference
	// IsBackfill is set when a proposal of a higher round follows at once.
	IsBackfill bool
}

type proposer struct {
	isStarted  bool
	firstRound uint64
	backfill   bool
	// ownRound is the highest round that this key is known to have signed.
	ownRound uint64
	// proposedRound and proposalTime describe the last proposal; proposedRound is 0 before it.
	proposedRound uint64
	proposalTime  time.Duration
	deadline      time.Duration
}

// StartProposing enables NextProposal, which never returns a round below firstRound, nor one at
// or below that of an own block that the core has been given. If backfill is false, the first
// proposal is in the current round.
func (c *Core) StartProposing(firstRound uint64, backfill bool) {
	c.proposer.isStarted, c.proposer.firstRound, c.proposer.backfill = true, firstRound, backfill
}

// NextProposal returns the block to sign at now, if any. hasPayload tells whether the caller has
// items or a raised watermark to propose.
func (c *Core) NextProposal(now time.Duration, hasPayload bool) (Proposal, bool) {
	c.now = now
	p := &c.proposer
	p.deadline = NoDeadline
	if !p.isStarted {
		return Proposal{}, false
	}
	round, found := c.selectRound()
	if !found {
		return Proposal{}, false
	}
	if round > c.dag.quorumRound {
		if readyTime := max(c.computeWaitEnd(round), c.computePacingEnd(round, hasPayload)); now < readyTime {
			p.deadline = readyTime
			return Proposal{}, false
		}
	}
	p.proposedRound, p.proposalTime, p.backfill = round, now, true
	c.pacemaker.blockers = 0
	return Proposal{Round: round, Parents: c.selectParents(round), IsBackfill: round < c.dag.quorumRound}, true
}

// selectRound returns the lowest round that needs an own block and has a quorum of parents.
//
// A round r below the quorum round is omitted only if the leader slot of r-2 is decided. Otherwise a scheduler
// could make honest nodes jump so that no anchor ever gets a quorum of certifiers. The quorum
// round itself is never omitted, because peers may be waiting for this node as its leader or
// as a supporter.
func (c *Core) selectRound() (uint64, bool) {
	p := &c.proposer
	round := max(p.firstRound, p.ownRound+1, p.proposedRound+1, c.committedRound+1)
	if !p.backfill {
		round = max(round, c.dag.quorumRound)
	}
	c.decideSlots()
	for round < c.dag.quorumRound && (round <= 2 || c.isLeaderSlotDecided(round-2)) {
		round++
	}
	if round == 1 {
		return round, true
	}
	previous := c.dag.getRound(round - 1)
	return round, previous != nil && previous.hasQuorum
}

// computeRoundInterval lengthens the rounds of a busy cluster, up to twice the minimum. The fixed
// cost of a round then competes with the claims for CPU (journal/consensus.md).
func (c *Core) computeRoundInterval() time.Duration {
	minimum := c.config.MinRoundInterval
	return minimum + minimum*time.Duration(min(c.lastCommitItemCount, busyRoundItemCount))/busyRoundItemCount
}

// computePacingEnd returns the earliest time for a proposal in round, which has no quorum yet.
func (c *Core) computePacingEnd(round uint64, hasPayload bool) time.Duration {
	var proposers replicaset.Set
	if state := c.dag.getRound(round); state != nil {
		proposers = state.authors
	}
	switch {
	case c.proposer.proposedRound == 0 || proposers.Count() > cluster.ComputeFaultLimit(c.config.ReplicaCount):
		// The pacing interval of an honest peer has elapsed, so this node is behind.
		return 0
	case hasPayload || c.admission.workCount > 0 || proposers&^c.excluded != 0:
		// A peer that has proposed in round cannot propose new payload until round completes.
		return c.proposer.proposalTime + c.computeRoundInterval()
	default:
		return c.dag.getRound(round-1).quorumTime + c.config.HeartbeatInterval
	}
}
