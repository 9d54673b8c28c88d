package consensus

import (
	"sort"
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
)

// authorProgress describes the highest block that has arrived from one author, even below the garbage round.
type authorProgress struct {
	round uint64
	// activeUntil is the time from which the author throttles no round, unless a higher block arrives.
	activeUntil time.Duration
	// requestedUntil is set by RequestThrottling.
	requestedUntil time.Duration
}

// quorumRecord is a past value of Core.quorumRound and Core.quorumTime.
type quorumRecord struct {
	round uint64
	time  time.Duration
}

// computeMaxThrottledRoundTrip returns the time that throttled rounds take from the lag limit to GarbageDepth.
func (c *Config) computeMaxThrottledRoundTrip() time.Duration {
	return time.Duration(c.GarbageDepth/2) * c.ThrottledRoundInterval
}

// appendQuorumRecord adds the quorum round to recentQuorums, and removes all expired records but the newest.
func (c *Core) appendQuorumRecord() {
	c.recentQuorums = append(c.recentQuorums, quorumRecord{round: c.quorumRound, time: c.quorumTime})
	for len(c.recentQuorums) > 1 && c.quorumTime-c.recentQuorums[1].time > c.config.computeMaxThrottledRoundTrip() {
		c.recentQuorums = c.recentQuorums[1:]
	}
}

// findQuorumTime returns the time of the first record in recentQuorums that reaches round, or of the last one.
func (c *Core) findQuorumTime(round uint64) time.Duration {
	return c.recentQuorums[sort.Search(len(c.recentQuorums)-1, func(index int) bool { return c.recentQuorums[index].round >= round })].time
}

// exceedsLagLimit reports whether round is more than GarbageDepth/2 rounds below the quorum round.
func (c *Core) exceedsLagLimit(round uint64) bool {
	return round < c.quorumRound && c.quorumRound-round > c.config.GarbageDepth/2
}

// recordAuthorProgress updates the authorProgress of b.Author if b is its highest block.
func (c *Core) recordAuthorProgress(now time.Duration, b *block.Block) {
	if b.Epoch != c.membership.Epoch || b.Author == c.config.Self || b.Round <= c.authorProgress[b.Author].round {
		return
	}
	// A running author proposes once in each HeartbeatInterval, whatever its link delay. This timeout is
	// shorter than GarbageDepth/2 rounds of MinRoundInterval, so an author that crashes throttles no round.
	activeUntil := now + c.config.HeartbeatInterval*6/5
	if c.exceedsLagLimit(b.Round) {
		// This covers gaps between late blocks, and has passed if the author's round trip exceeds the maximum.
		activeUntil = c.findQuorumTime(b.Round) + c.config.computeMaxThrottledRoundTrip()
	}
	c.authorProgress[b.Author].round, c.authorProgress[b.Author].activeUntil = b.Round, activeUntil
}

// RequestThrottling makes author count as active until endTime, although it lags too far to propose.
// A Byzantine author could cause the same throttling by delaying its blocks.
func (c *Core) RequestThrottling(author int, endTime time.Duration) {
	if c.membership.GetVoters().Contains(author) {
		c.authorProgress[author].requestedUntil = endTime
	}
}

// computeThrottleEnd returns the time until which ThrottledRoundInterval applies without further input, or 0.
// The block of an active author thus arrives at most GarbageDepth/2 rounds, plus the throttled rounds of one
// round trip, below the quorum round.
func (c *Core) computeThrottleEnd() (endTime time.Duration) {
	for author, progress := range c.authorProgress {
		if c.exceedsLagLimit(progress.round) && !(c.excluded | c.disconnected).Contains(author) {
			endTime = max(endTime, progress.activeUntil, progress.requestedUntil)
		}
	}
	return endTime
}
