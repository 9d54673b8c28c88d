package submission

import (
	"math"
	"slices"
	"time"
)

const (
	// MinWindowBytes is what links of 10 Mbit/s order within SendQueueTimeout. At peak load it covers a stall of 18 s.
	MinWindowBytes = 256 << 10
	// A delivery that is ordered after targetOrderingLatency adds its own size to the window. That gain falls
	// with the square of the latency, so the window grows only while ordering is fast.
	targetOrderingLatency = 800 * time.Millisecond
	// The gain exceeds 1 only up to burstWindowBytes, which hold a burst at peak load. A larger window is thus
	// at most what ordering has taken in windowDecayTime.
	maxWindowGain    = 8
	burstWindowBytes = 2 << 20
	// windowDecayTime is the time constant with which the window returns to MinWindowBytes.
	windowDecayTime = 2 * time.Second
	// SendQueueTimeout limits the wait for the window. With the 25 s of the admission queue and the expiry, it leaves 3 s of the promised 30 s for ordering.
	SendQueueTimeout = 2 * time.Second
	// The ordering budgets of nine entry nodes carry a burst of maxBurstCount claims of 60 KB in burstQueueTimeout.
	maxBurstCount, burstQueueTimeout = 2400, 7 * time.Second
	// abandonedTimeout is the time after which a batch that is no longer resent counts as lost.
	abandonedTimeout = 10 * time.Second
)

// sendWindow limits the bytes that are signed and not yet ordered. No node's capacity covers them, each is copied to
// every node, and none can be refused before it is ordered. The zero value is an empty window of MinWindowBytes.
type sendWindow struct {
	unorderedBytes int
	// extraBytes is the size above MinWindowBytes.
	extraBytes decayingSum
	// orderedBytes is the least size. It counts a delivery in full up to a latency of windowDecayTime, so a committee that
	// keeps ordering a high rate keeps its window while its rounds are slow. A slow link never raises it above MinWindowBytes.
	orderedBytes decayingSum

	lastRefusalTime time.Time
}

// getQueueTimeout is short while claims are being refused. The queue is then a persistent one, and only adds to each wait.
// It is long for a burst of queuedCount claims if ordering has proved fast, which leaves only their size as the cause.
func (w *sendWindow) getQueueTimeout(now time.Time, queuedCount int) time.Duration {
	switch {
	case now.Sub(w.lastRefusalTime) < SendQueueTimeout:
		return SendQueueTimeout / 8
	case queuedCount <= maxBurstCount && MinWindowBytes+w.extraBytes.getValue(now) >= burstWindowBytes/2:
		return burstQueueTimeout
	}
	return SendQueueTimeout
}

// decayingSum is a number that falls exponentially with windowDecayTime.
type decayingSum struct {
	value      float64
	updateTime time.Time
}

func (d decayingSum) getValue(now time.Time) float64 {
	return d.value * math.Exp(-now.Sub(d.updateTime).Seconds()/windowDecayTime.Seconds())
}

func (d *decayingSum) addOne(now time.Time) { *d = decayingSum{d.getValue(now) + 1, now} }

func (w *sendWindow) getSize(now time.Time) int {
	return int(max(MinWindowBytes+w.extraBytes.getValue(now), w.orderedBytes.getValue(now)))
}

func (w *sendWindow) isFull(now time.Time) bool { return w.unorderedBytes >= w.getSize(now) }

// recordDelivery grows the window for a delivery of byteCount bytes that was ordered after latency.
func (w *sendWindow) recordDelivery(now time.Time, byteCount int, latency time.Duration) {
	speed := targetOrderingLatency.Seconds() / latency.Seconds()
	computeGrownSize := func(maxGain float64) float64 {
		return w.extraBytes.getValue(now) + float64(byteCount)*min(speed*speed, maxGain)
	}
	w.extraBytes = decayingSum{max(computeGrownSize(1), min(computeGrownSize(maxWindowGain), burstWindowBytes)), now}
	slowness := max(1, latency.Seconds()/windowDecayTime.Seconds())
	w.orderedBytes = decayingSum{w.orderedBytes.getValue(now) + float64(byteCount)/(slowness*slowness), now}
}

// abandonLinkLocked keeps the bytes of l in the window after the end of its submission, because a node still queues them.
func (b *Submitter) abandonLinkLocked(l *link) {
	sent, size := l.batch, l.submission.getBatchByteCount()
	if sent.abandonedBytes == 0 {
		b.abandoned[sent.number] = sent
		time.AfterFunc(abandonedTimeout, func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.releaseAbandonedLocked(sent)
		})
	}
	sent.abandonedBytes += size
	b.window.unorderedBytes += size
}

func (b *Submitter) releaseAbandonedLocked(sent *batch) {
	b.window.unorderedBytes -= sent.abandonedBytes
	sent.abandonedBytes = 0
	delete(b.abandoned, sent.number)
}

func (b *Submitter) hasAbandonedBatch(d *delivery) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.ContainsFunc(d.batches, func(sent *batch) bool { return sent.abandonedBytes > 0 })
}
