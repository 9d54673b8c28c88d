package consensus

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

const (
	// commitLatencyRounds bounds the distance from a committed round to the quorum round, with
	// an indirect decision in between, when no slot is skipped.
	commitLatencyRounds = 6
	// roundsPerBackoffLevel is the number of rounds that a direct commit needs.
	roundsPerBackoffLevel = 3
)

// computeBackoffLevel is 0 until a whole leader rotation has passed without a commit. It is
// measured in rounds and not in time, so an outage does not raise it and commits lower it.
func (c *Core) computeBackoffLevel() int {
	firstBackoffRound := c.committedRound + commitLatencyRounds + uint64(c.config.ReplicaCount)
	if c.dag.quorumRound < firstBackoffRound {
		return 0
	}
	return 1 + int((c.dag.quorumRound-firstBackoffRound)/roundsPerBackoffLevel)
}

// computeWaitEnd returns the time until which the proposal of round waits for the missing blocks
// of the previous round. Each gets the grace period, and a blocker gets the leader timeout, on
// which liveness rests.
func (c *Core) computeWaitEnd(round uint64) time.Duration {
	if round == 1 {
		return 0
	}
	p, previous := &c.pacemaker, round-1
	if timedOut := p.blockers &^ c.listAwaited(previous, c.GetLeaderTimeout()); p.blockedRound == previous && timedOut&c.listMissing(previous) != 0 {
		p.timeoutCount++
	}
	p.blockers, p.blockedRound = c.listBlockers(previous), previous
	awaited, timeout := p.blockers, c.GetLeaderTimeout()
	if awaited == 0 {
		timeout = p.computeGracePeriod()
		awaited = c.listAwaited(previous, timeout)
	}
	if awaited == 0 {
		return 0
	}
	// The earliest deadline is when the set must be evaluated again.
	waitEnd := NoDeadline
	for peer := range c.config.ReplicaCount {
		if awaited.Contains(peer) {
			waitEnd = min(waitEnd, c.computePeerDeadline(peer, timeout))
		}
	}
	return waitEnd
}

// listBlockers returns the peers that could complete a quorum without equivocators in round. During
// a back-off it returns the leader of round and the peers that could complete the support of the
// previous leader.
func (c *Core) listBlockers(round uint64) replicaset.Set {
	awaited := c.listAwaited(round, c.GetLeaderTimeout())
	switch {
	case c.canCompleteQuorum(c.dag.getRound(round).authors&^c.listEquivocators(), awaited):
		return awaited
	case c.computeBackoffLevel() == 0:
		return 0
	case c.canAwaitedCompleteSupport(round-1, awaited):
		return awaited
	default:
		return awaited & (1 << c.config.GetLeader(round))
	}
}

// listMissing returns the peers that have yet to send their block of round and are worth waiting for.
func (c *Core) listMissing(round uint64) replicaset.Set {
	var missing replicaset.Set
	for peer, latestRound := range c.pacemaker.latestRounds {
		missing.SetMember(peer, peer != c.config.Self && latestRound < round)
	}
	return missing &^ (c.disconnected | c.excluded | c.listEquivocators())
}

// listAwaited returns the missing peers whose timeout has not expired.
func (c *Core) listAwaited(round uint64, timeout time.Duration) replicaset.Set {
	awaited := c.listMissing(round)
	for peer := range c.config.ReplicaCount {
		if awaited.Contains(peer) && c.now >= c.computePeerDeadline(peer, timeout) {
			awaited.SetMember(peer, false)
		}
	}
	return awaited
}

// computePeerDeadline starts timeout at the quorum of the first round that peer has missed.
// Replicas that fail together therefore cost one timeout in total, and one that stays behind none.
func (c *Core) computePeerDeadline(peer int, timeout time.Duration) time.Duration {
	missed := c.dag.getRound(c.pacemaker.latestRounds[peer] + 1)
	if missed == nil || !missed.hasQuorum {
		return 0
	}
	return missed.quorumTime + timeout
}

// canAwaitedCompleteSupport reports whether the slot of round lacks a quorum of supporters that
// the blocks of awaited could provide.
func (c *Core) canAwaitedCompleteSupport(round uint64, awaited replicaset.Set) bool {
	if round <= c.committedRound {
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
