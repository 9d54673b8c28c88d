package voter

import (
	"math"
	"time"

	"golang.org/x/time/rate"
)

// dispersalBurstSeconds is the part of the pace that may start its dispersal at once.
const dispersalBurstSeconds = 0.1

// lateDispersals holds the replies to late calls until the pace allows their dispersal. A lower pace thus
// relieves the later stages at once, and not only after the latency of the calls in flight.
type lateDispersals struct {
	pace bucket
	// held is the end of Voter.lateVotes.
	held []*pendingVote
}

// setRate returns the rate of calls at which the held replies are gone after one latency.
func (d *lateDispersals) setRate(now time.Duration, votesPerSecond float64, latency time.Duration) (callsPerSecond float64) {
	d.pace.SetLimitAt(convertTime(now), rate.Limit(votesPerSecond))
	d.pace.SetBurstAt(convertTime(now), 1+int(math.Ceil(dispersalBurstSeconds*votesPerSecond)))
	return max(1, votesPerSecond-float64(len(d.held))/max(1, latency.Seconds()))
}

// startDispersals returns the time until it can start the next one.
func (d *lateDispersals) startDispersals(now time.Duration) time.Duration {
	for ; len(d.held) > 0; d.held[0], d.held = nil, d.held[1:] {
		if delay := d.pace.computeDelay(now, 1); delay > 0 {
			return delay
		}
		d.pace.chargeTokens(now, 1)
		d.held[0].isHeld, d.held[0].dispersalTime = false, now
		close(d.held[0].released)
	}
	return maxAdvanceInterval
}
