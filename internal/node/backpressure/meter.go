package backpressure

import (
	"math"
	"time"
)

// Meter counts events, whose weights decay by the factor e in each Horizon.
type Meter struct {
	Horizon time.Duration

	count      float64
	updateTime time.Duration
}

// AddEvents adds eventCount, which may be negative, at the monotonic time now.
func (m *Meter) AddEvents(now time.Duration, eventCount float64) {
	m.count, m.updateTime = max(0, m.GetCount(now)+eventCount), now
}

// GetCount returns the sum of the weights at the time now.
func (m *Meter) GetCount(now time.Duration) float64 {
	return m.count * math.Exp(float64(m.updateTime-now)/float64(m.Horizon))
}

// GetRate returns the recent events per second.
func (m *Meter) GetRate(now time.Duration) float64 { return m.GetCount(now) / m.Horizon.Seconds() }
