package backpressure

import (
	"math"
	"time"
)

const (
	// A throttled node keeps room for a 1/throttleDivisor share of the rate of its endpoint.
	throttleDivisor = 3
	// From minPeakLoadRate replies a second, an endpoint may be serving the peak load of 11 claims a second.
	// Its node then keeps room for peakLoadFloor claims a second, so that a backlog drains under that load.
	minPeakLoadRate = 10
	peakLoadFloor   = 14
	// An endpoint with a window above maxThrottledWindow may be serving a whole burst. Its node is throttled only once claims are returned.
	maxThrottledWindow = 256
)

// throttle computes the room that a node with a saturated endpoint keeps although slower replicas have none.
// Those replicas may be Byzantine, so that room grows at a minimum rate, on which they have no influence.
type throttle struct {
	// The endpoint counts as saturated until endTime. maxReplyRate is its highest rate since it became so.
	endTime, updateTime time.Duration
	maxReplyRate        float64
	// admissionLimit is the admission count that the minimum rate has reached.
	admissionLimit float64
}

// ComputeMinRoom returns the room that the node must report even if the slowest replicas have none, up to limits.Room.
// admissionCount is that of the ledger, and isQueuing is ModelBounds.IsQueuing.
func (c *Controller) ComputeMinRoom(now time.Duration, limits Limits, admissionCount uint64, isQueuing bool) int {
	t, admitted := &c.throttle, float64(admissionCount)
	if now >= t.endTime {
		*t = throttle{updateTime: now, admissionLimit: admitted}
	}
	if isQueuing {
		t.endTime = now + c.timeout/2
	}
	interval := c.timeout / 2
	t.maxReplyRate = max(t.maxReplyRate, float64(c.replies.countCompletionsAfter(now-interval))/interval.Seconds())
	minRate := t.maxReplyRate / throttleDivisor
	if t.maxReplyRate >= minPeakLoadRate {
		minRate = max(minRate, peakLoadFloor)
	}
	// The limit stays near admissionCount, so that neither unused room nor faster admissions carry over for long.
	margin := math.Ceil(minRate * (c.timeout / 10).Seconds())
	t.admissionLimit = min(max(t.admissionLimit+minRate*(now-t.updateTime).Seconds(), admitted-margin), admitted+margin)
	t.updateTime = now
	if now >= t.endTime || minRate == 0 || limits.Window > maxThrottledWindow && !limits.IsOverloaded {
		return limits.Room
	}
	return max(0, min(limits.Room, int(t.admissionLimit-admitted)))
}
