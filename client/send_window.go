package client

import (
	"math"
	"time"
)

const (
	// minWindowBytes is what links of 10 Mbit/s order within sendQueueTimeout. At peak load it covers a stall of 18 s.
	minWindowBytes = 256 << 10
	// A delivery that is ordered after targetOrderingLatency adds its own size to the window. That gain falls
	// with the square of the latency, so the window grows only while ordering is fast.
	targetOrderingLatency = 800 * time.Millisecond
	// The gain exceeds 1 only up to burstWindowBytes, which hold a burst at peak load. A larger window is thus
	// at most what ordering has taken in windowDecayTime.
	maxWindowGain    = 8
	burstWindowBytes = 2 << 20
	// windowDecayTime is the time constant with which the window returns to minWindowBytes.
	windowDecayTime = 2 * time.Second
	// sendQueueTimeout limits the wait for the window. It is what the wait timeout and the expiry leave of the promised 30 s.
	sendQueueTimeout = 2 * time.Second
)

// sendWindow limits the bytes that are signed and not yet ordered. No node's room covers them, each is copied to
// every node, and none can be refused before it is ordered. The zero value is an empty window of minWindowBytes.
type sendWindow struct {
	unorderedBytes int
	// extraBytes is the size above minWindowBytes at updateTime.
	extraBytes float64
	updateTime time.Time

	lastRefusalTime time.Time
}

// getQueueTimeout is short while claims are being refused. The queue is then a standing one, and only adds to each wait.
func (w *sendWindow) getQueueTimeout(now time.Time) time.Duration {
	if now.Sub(w.lastRefusalTime) < sendQueueTimeout {
		return sendQueueTimeout / 8
	}
	return sendQueueTimeout
}

func (w *sendWindow) getExtraBytes(now time.Time) float64 {
	return w.extraBytes * math.Exp(-now.Sub(w.updateTime).Seconds()/windowDecayTime.Seconds())
}

func (w *sendWindow) isFull(now time.Time) bool {
	return float64(w.unorderedBytes) >= minWindowBytes+w.getExtraBytes(now)
}

// recordDelivery grows the window for a delivery of byteCount bytes that was ordered after latency.
func (w *sendWindow) recordDelivery(now time.Time, byteCount int, latency time.Duration) {
	speed := targetOrderingLatency.Seconds() / latency.Seconds()
	computeGrownSize := func(maxGain float64) float64 {
		return w.getExtraBytes(now) + float64(byteCount)*min(speed*speed, maxGain)
	}
	w.extraBytes, w.updateTime = max(computeGrownSize(1), min(computeGrownSize(maxWindowGain), burstWindowBytes)), now
}
