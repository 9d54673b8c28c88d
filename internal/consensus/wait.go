package consensus

import (
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/replicaset"
)

const (
	// commitLatencyRounds bounds the distance from a committed leader to the quorum round, with
	// an indirect decision in between, when no slot is skipped.
	commitLatencyRounds = 6
	// roundsPerBackoffLevel is the number of rounds that a direct commit needs.
	roundsPerBackoffLevel = 3
)

// computeBackoffLevel is 0 until a whole leader rotation has passed without a commit, which
// faulty leaders alone cannot cause. It is measured in rounds and not in time, so an outage does
// not raise it and the first commit resets it.
func (c *Core) computeBackoffLevel() int {
	firstBackoffRound := c.leaderRound + commitLatencyRounds + uint64(c.config.ReplicaCount)
	if c.dag.quorumRound < firstBackoffRound {
		return 0
	}
	return 1 + int((c.dag.quorumRound-firstBackoffRound)/roundsPerBackoffLevel)
}

// computeWaitEnd returns the time until which the proposal of round waits for blocks of the
// previous round: for its leader, for a quorum of supporters of the slot before it, and for a
// quorum without equivocators.
func (c *Core) computeWaitEnd(round uint64) time.Duration {
	if round == 1 {
		return 0
	}
	previous := round - 1
	c.recordTimeouts(previous)

	var awaited replicaset.Set
	for peer := range c.config.ReplicaCount {
		if c.isAwaited(peer, previous) && c.now < c.computePeerDeadline(peer) {
			awaited.Add(peer)
		}
	}
	equivocators := c.listEquivocators()
	awaited &^= equivocators
	blockers := awaited
	if !c.canCompleteQuorum(c.dag.getRound(previous).authors&^equivocators, awaited) && !c.canAwaitedCompleteSupport(previous-1, awaited) {
		blockers &= 1 << c.config.GetLeader(previous)
	}
	c.pacemaker.blockers, c.pacemaker.blockedRound = blockers, previous

	// The earliest deadline is when the set must be evaluated again.
	waitEnd := NoDeadline
	for peer := range c.config.ReplicaCount {
		if blockers.Contains(peer) {
			waitEnd = min(waitEnd, c.computePeerDeadline(peer))
		}
	}
	if blockers == 0 {
		return 0
	}
	return waitEnd
}

// isAwaited reports whether peer has yet to send its block of round and is worth waiting for.
func (c *Core) isAwaited(peer int, round uint64) bool {
	latestRound := c.pacemaker.latestRounds[peer]
	if peer == c.config.Self || latestRound >= round || (c.disconnected | c.excluded).Contains(peer) {
		return false
	}
	if c.computeBackoffLevel() > 0 {
		return true
	}
	// A peer without any block is still starting.
	return latestRound > 0 && !c.pacemaker.isMarkedLate(c.now, peer, cluster.ComputeFaultLimit(c.config.ReplicaCount))
}

// computePeerDeadline starts the timeout at the quorum of the first round that peer has missed.
// Replicas that fail together therefore cost one timeout in total, not one per leader slot.
func (c *Core) computePeerDeadline(peer int) time.Duration {
	missed := c.dag.getRound(c.pacemaker.latestRounds[peer] + 1)
	if missed == nil || !missed.hasQuorum {
		return 0
	}
	return missed.quorumTime + c.GetLeaderTimeout()
}

// canAwaitedCompleteSupport reports whether the slot of round lacks a quorum of supporters that
// the blocks of awaited could provide.
func (c *Core) canAwaitedCompleteSupport(round uint64, awaited replicaset.Set) bool {
	if round <= c.leaderRound {
		return false
	}
	canComplete := false
	for _, leader := range c.dag.getSlot(round, c.config.GetLeader(round)) {
		if leader.supporters.Count() >= c.quorum {
			return false
		}
		canComplete = canComplete || c.canCompleteQuorum(leader.supporters, awaited)
	}
	return canComplete
}

// canCompleteQuorum reports whether present is no quorum, and is one together with awaited.
func (c *Core) canCompleteQuorum(present, awaited replicaset.Set) bool {
	return present.Count() < c.quorum && (present|awaited).Count() >= c.quorum
}

// recordTimeouts charges the blockers of round whose deadline has passed.
func (c *Core) recordTimeouts(round uint64) {
	p := &c.pacemaker
	if p.blockedRound != round || p.blockers == 0 {
		return
	}
	hasTimedOut := false
	for peer := range c.config.ReplicaCount {
		if p.blockers.Contains(peer) && c.isAwaited(peer, round) && c.now >= c.computePeerDeadline(peer) {
			p.addLateness(c.now, peer, c.GetLeaderTimeout())
			hasTimedOut = true
		}
	}
	if hasTimedOut {
		p.timeoutCount++
	}
}

// recordLateBlock charges the author of a block that arrived delay after its round's quorum, if
// a proposal waited for it. A leader block is charged in any case, so that a replica that is
// always late stays marked without ever being awaited again.
func (c *Core) recordLateBlock(late *vertex, delay time.Duration) {
	p := &c.pacemaker
	wasAwaited := late.Round == p.blockedRound && p.blockers.Contains(late.Author)
	if late.Author != c.config.Self && (wasAwaited || late.Author == c.config.GetLeader(late.Round)) {
		p.addLateness(c.now, late.Author, delay)
	}
}
