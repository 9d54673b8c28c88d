package consensus

import (
	"slices"
	"time"
)

const (
	// gracePeriod is how long after the quorum of a round a proposal waits for the blocks of that
	// round that are held but not yet accepted. A block that only some replicas reference delays
	// the commit by two rounds.
	gracePeriod = 20 * time.Millisecond
	// leaderTimeoutSlack is added to the median round delay, for jitter.
	leaderTimeoutSlack    = 20 * time.Millisecond
	roundDelaySampleCount = 15
	// The round interval grows from batchingVoteRate own votes a second, and has tripled at twice that rate.
	batchingVoteRate = 2500
)

// pacemaker holds the times that determine when this replica proposes.
type pacemaker struct {
	// proposedRound and proposalTime describe the last proposal; proposedRound is 0 before it.
	proposedRound uint64
	proposalTime  time.Duration
	// previousProposalTime is that of the proposal before the last.
	previousProposalTime time.Duration
	// extraInterval is what SetVoteRate adds to MinRoundInterval.
	extraInterval time.Duration

	// roundDelays is a ring of the times from an own proposal to the quorum of its round. Their
	// median ignores an outage, and the minority of rounds that follow a Byzantine leader.
	roundDelays      [roundDelaySampleCount]time.Duration
	nextSampleIndex  int
	medianRoundDelay time.Duration
	timeoutCount     uint64
}

func (p *pacemaker) recordQuorum(now time.Duration, round uint64) {
	if round != p.proposedRound {
		return
	}
	p.roundDelays[p.nextSampleIndex] = now - p.proposalTime
	p.nextSampleIndex = (p.nextSampleIndex + 1) % roundDelaySampleCount
	sorted := p.roundDelays
	slices.Sort(sorted[:])
	p.medianRoundDelay = sorted[roundDelaySampleCount/2]
}

// SetVoteRate lengthens the rounds under a load that only clients can cause. Larger commits cost less per
// claim and use more cores, without which the slowest executors fall behind.
func (c *Core) SetVoteRate(votesPerSecond float64) {
	factor := min(max(votesPerSecond/batchingVoteRate-1, 0), 1)
	c.pacemaker.extraInterval = time.Duration(2 * factor * float64(c.config.MinRoundInterval))
}

// computeLeaderTimeout follows the network delay. Each faulty leader delays a commit by at most two
// rounds, so a longer delay shows that an honest leader was missed, and the timeout then doubles
// every two rounds. It depends on rounds and not on time, so an outage does not raise it.
func (c *Core) computeLeaderTimeout() time.Duration {
	timeout := max(c.config.MinLeaderTimeout, c.pacemaker.medianRoundDelay+leaderTimeoutSlack)
	if roundCount, limit := c.countUndecidedRounds(), 2*uint64(c.membership.GetFaultLimit())+4; roundCount > limit {
		timeout <<= min((roundCount-limit+1)/2, 10)
	}
	return min(timeout, c.config.MaxLeaderTimeout)
}

// isBlockAwaited reports whether waiting can still make the next proposal reference the block of author in
// the quorum round to any effect. It cannot once more than f authors have omitted that block. A replica
// that completed the round late would otherwise stay a whole timeout behind the others.
func (c *Core) isBlockAwaited(author int) bool {
	if (c.dag.getRound(c.quorumRound).accepted | c.excluded).Contains(author) {
		return false
	}
	next, omissionCount := c.dag.getRound(c.quorumRound+1), 0
	for proposer := range next.held.All() {
		if !next.slots[proposer].block.Parents[0].Contains(author) {
			omissionCount++
		}
	}
	return omissionCount <= c.membership.GetFaultLimit()
}

// isLeaderAwaited reports whether the next proposal still waits for the leader of the quorum round.
// That leader matters only as the anchor of a slot that is undecided two or more rounds earlier.
// No timeout would bring the block of a peer that exceeds the lag limit.
func (c *Core) isLeaderAwaited() bool {
	leader := c.getLeader(c.quorumRound)
	if leader != c.config.Self && c.exceedsLagLimit(c.authorProgress[leader].round) {
		return false
	}
	return c.countUndecidedRounds() > anchorDistance && !c.disconnected.Contains(leader) && c.isBlockAwaited(leader)
}

// hasFailedAnchor reports whether a slot is undecided although its first anchor should have decided it.
// Only further rounds can end that wait, and only their leaders' blocks matter, so they are shortened.
func (c *Core) hasFailedAnchor() bool { return c.countUndecidedRounds() > anchorDistance+1 }

// computeWaitEnd returns the time until which the next proposal waits for blocks of the quorum round.
func (c *Core) computeWaitEnd() time.Duration {
	switch {
	case c.isLeaderAwaited():
		return c.quorumTime + c.computeLeaderTimeout()
	case !c.hasFailedAnchor() && slices.ContainsFunc(slices.Collect(c.dag.getRound(c.quorumRound).held.All()), c.isBlockAwaited):
		return c.quorumTime + gracePeriod
	default:
		return 0
	}
}

// computePacingEnd returns the earliest time for a proposal in the round after the quorum round.
func (c *Core) computePacingEnd(hasWork bool) time.Duration {
	proposers := c.dag.getRound(c.quorumRound + 1).held
	switch {
	case c.pacemaker.proposedRound == 0 || proposers.Count() > c.membership.GetFaultLimit():
		// The interval of an honest peer has elapsed, so this replica is behind.
		return 0
	case c.hasFailedAnchor():
		return c.pacemaker.proposalTime + c.config.MinRoundInterval/2
	case hasWork || proposers&^c.excluded != 0 || c.quorumRound > c.committedRound+1 || c.hasUndeliveredWork():
		// A peer that has proposed cannot propose new work until the round completes, and an undecided
		// slot holds back the reports of all later blocks.
		// An item needs two rounds, so they run in pairs, and the second follows the first at once.
		pairStartTime := c.pacemaker.previousProposalTime
		throttledTime := min(pairStartTime+2*c.config.ThrottledRoundInterval, c.computeThrottleEnd())
		return max(pairStartTime+2*(c.config.MinRoundInterval+c.pacemaker.extraInterval), throttledTime)
	default:
		return c.quorumTime + c.config.HeartbeatInterval
	}
}

func (c *Core) hasUndeliveredWork() bool {
	return slices.ContainsFunc(c.dag.rounds, func(state *roundState) bool {
		return state.work&state.accepted&^state.delivered&^c.excluded != 0
	})
}

// GetRoundStartTime returns when the round after the quorum round began here, or the latest time at
// which it should begin.
func (c *Core) GetRoundStartTime() time.Duration {
	if c.ownRound > c.quorumRound {
		return max(c.pacemaker.proposalTime, c.quorumTime)
	}
	return c.quorumTime + c.config.HeartbeatInterval
}
