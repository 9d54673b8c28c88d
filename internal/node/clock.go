package node

import (
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/core/rules"
)

// maxClockStep is the largest forward step of the wall clock that a running node follows.
var maxClockStep = time.Duration(rules.GetDefinition(rules.LatestVersion).Ledger.MaxClockStepMilliseconds) * time.Millisecond

// clockFilter keeps a forward jump of the wall clock out of the node's reports, because record time
// never moves back. The ledger alone could not tell a jump of all clocks from an outage.
type clockFilter struct {
	mutex sync.Mutex
	// startTime is the latest start of the process that an accepted reading has implied.
	startTime time.Time
	// clientStartTime is the latest start of the process that the clock of a client has implied.
	clientStartTime time.Time
	// offset is the last reading minus the record time.
	offset time.Duration
}

// filterReading returns the time to report. uptime is monotonic, and recordTime is zero if the ledger has no time.
func (c *clockFilter) filterReading(wallClock time.Time, uptime time.Duration, recordTime time.Time) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Round removes the monotonic reading, which comparisons would otherwise use.
	wallClock = wallClock.Round(0)
	if recordTime.IsZero() {
		return wallClock
	}
	c.offset = wallClock.Sub(recordTime)
	expected := c.startTime.Add(uptime)
	if c.startTime.IsZero() || recordTime.Sub(expected) > maxClockStep/2 {
		// The node has just started, or its clock was behind the committee's. Only a client can confirm an outage.
		if expected = c.clientStartTime.Add(uptime); expected.Before(recordTime) {
			expected = recordTime
		}
	}
	if wallClock.Sub(expected) > maxClockStep {
		return expected
	}
	if wallClock.After(expected) {
		c.startTime = wallClock.Add(-uptime)
	}
	return wallClock
}

// addClientReading takes the wall clock of an authorized client.
func (c *clockFilter) addClientReading(clientClock time.Time, uptime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if implied := clientClock.Round(0).Add(-uptime); implied.After(c.clientStartTime) {
		c.clientStartTime = implied
	}
}

func (c *clockFilter) getOffset() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.offset
}
