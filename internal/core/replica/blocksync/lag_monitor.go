package blocksync

import "time"

// lagPeriod is the time in which a replica must reduce its lag by a quarter. It exceeds an ordinary catch-up.
const lagPeriod = 10 * time.Second

// lagMonitor detects a catch-up that is hardly faster than the rounds of the peers, as on a long round trip or a slow link.
// The replica then asks them to throttle their rounds until it has caught up, because payments wait for its ballots.
type lagMonitor struct {
	needsThrottling bool
	// startLagRounds is the lag at startTime, when the current lagPeriod began.
	startLagRounds uint64
	startTime      time.Duration
}

// observeLag reports whether a lagPeriod has just ended with too little progress.
func (m *lagMonitor) observeLag(now time.Duration, lagRounds uint64) (isTooSlow bool) {
	switch {
	case lagRounds == 0 || m.startLagRounds == 0:
		*m = lagMonitor{startLagRounds: lagRounds, startTime: now}
	case now-m.startTime >= lagPeriod:
		isTooSlow = lagRounds > m.startLagRounds-m.startLagRounds/4
		*m = lagMonitor{needsThrottling: m.needsThrottling || isTooSlow, startLagRounds: lagRounds, startTime: now}
	}
	return isTooSlow
}
