package rationale

import (
	"sync"
	"time"
)

// A high-rate segment needs holders beyond a quorum, the stragglers. They may be faulty, so the time
// that they get depends only on how long quorums take, which faulty holders cannot raise above the time
// of the slowest honest one. journal/high-rate-code.md has the measurements behind the constants.
const (
	// Faulty holders can add minStragglerTimeout, and one more dispersal, to a vote on a timely network.
	minStragglerTimeout = 150 * time.Millisecond
	// A quorum that takes longer than timelyQuorumTime shows that processors, disks or links are saturated.
	// Honest holders are then often late, and repeating their segments would add to the load. The
	// stragglers get overloadTimeoutFactor times the recent excess, up to maxOverloadTimeout.
	timelyQuorumTime      = 250 * time.Millisecond
	overloadTimeoutFactor = 8
	maxOverloadTimeout    = 3 * time.Second
	// overloadMemory is the time in which that timeout decays from its maximum to zero.
	overloadMemory = 30 * time.Second
)

// Each timeout of a high-rate segment adds repeatCost to a debt, and each sealed segment subtracts 1.
// Faulty holders can therefore have only one segment in repeatCost stored twice, after a burst.
const (
	repeatCost    = 16
	maxRepeatDebt = 32 * repeatCost
)

// codeSelector chooses the code of new segments from the acknowledgements of earlier ones, of either
// code. The zero value chooses the base code.
type codeSelector struct {
	mutex sync.Mutex
	// isTimely is the outcome of the newest segment that has one, which was sealed at sealTime.
	isTimely   bool
	sealTime   time.Time
	repeatDebt int
	// overloadEnd is the time at which the timeout for an overload has decayed to zero.
	overloadEnd time.Time
}

// selectHighRate reports whether the next segment uses the high-rate code.
func (c *codeSelector) selectHighRate() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.repeatDebt = max(0, c.repeatDebt-1)
	return c.isTimely && c.repeatDebt < maxRepeatDebt
}

// recordQuorum notes that a quorum has stored a segment in quorumTime, and returns the stragglers' timeout.
func (c *codeSelector) recordQuorum(quorumTime time.Duration) time.Duration {
	const decayDivisor = overloadMemory / maxOverloadTimeout
	c.mutex.Lock()
	defer c.mutex.Unlock()
	overloadTimeout := max(min(overloadTimeoutFactor*(quorumTime-timelyQuorumTime), maxOverloadTimeout), time.Until(c.overloadEnd)/decayDivisor)
	c.overloadEnd = time.Now().Add(overloadTimeout * decayDivisor)
	return max(minStragglerTimeout, quorumTime, overloadTimeout)
}

// recordOutcome notes whether enough holders for the high-rate code have stored segment in time.
func (c *codeSelector) recordOutcome(segment *dispersal, isTimely bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if segment.isHighRate && !isTimely {
		c.repeatDebt += repeatCost
	}
	if !segment.sealTime.Before(c.sealTime) {
		c.isTimely, c.sealTime = isTimely, segment.sealTime
	}
}
