package blocksync

import (
	"time"

	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// syncChannel holds the requests to one peer. Only one for withheld blocks may follow an unanswered one.
type syncChannel struct {
	isOutstanding bool
	requestNumber uint64
	requestTime   time.Duration
	// waitStartTime is the time of the oldest unanswered request, or of the last response if that is later.
	waitStartTime time.Duration
	// coveredRound is the last round of the newest request if that was for withheld blocks, and otherwise 0.
	coveredRound uint64
	// requestRound is the quorum round at requestTime.
	requestRound uint64
	maxBytes     uint64
	// receivedBytes counts the blocks and certificates from the peer since waitStartTime.
	receivedBytes uint64
	// hasMore is set by a truncated response that has extended the DAG.
	hasMore bool
	// usedTime is by how much the peer's fetch attempts have taken longer than those of the last selected peer.
	usedTime                time.Duration
	minRoundTrip, lateUntil time.Duration
	// baseRoundTrip is the least response time of the current connection, or 0 until its probe is answered.
	// No response raises it, so a queue that the responses cause cannot enlarge them.
	baseRoundTrip, probeTime       time.Duration
	needsProbe, isProbeOutstanding bool
	// matchingProbeCount counts the probes that have matched baseRoundTrip since it last fell by more than the tolerance.
	matchingProbeCount int
}

// recordResponse returns the bytes that would arrive in half of maxTransferTime at the speed of response, if
// that was limited by its size, and otherwise 0. longRoundTrip is that of the Fetcher.
func (c *syncChannel) recordResponse(
	now time.Duration, response *wire.SyncResponse, quorumRound uint64, longRoundTrip, maxTransferTime time.Duration,
) (provenBytes uint64) {
	if c.isOverdue(now) {
		c.lateUntil = now + time.Second
	}
	isFull := c.receivedBytes >= c.maxBytes
	c.waitStartTime, c.receivedBytes = now, 0
	if !c.isOutstanding || response.GetRequestNumber() != c.requestNumber {
		return 0
	}
	c.isOutstanding, c.hasMore = false, response.GetIsTruncated() && quorumRound > c.requestRound
	elapsed := now - c.requestTime
	c.minRoundTrip = min(c.minRoundTrip, elapsed)
	c.lowerBaseRoundTrip(elapsed)
	transferTime := elapsed - min(c.baseRoundTrip, longRoundTrip)
	if isFull {
		provenBytes = c.maxBytes * uint64(syncTimeout/2) / uint64(max(elapsed-c.minRoundTrip, time.Millisecond))
		// baseRoundTrip may include a queue, so transferTime at most quadruples the size.
		provenBytes = max(provenBytes, c.maxBytes*uint64(maxTransferTime/2)/uint64(max(transferTime, maxTransferTime/8)))
	}
	if transferTime > maxTransferTime {
		c.maxBytes = max(c.maxBytes/2, minSyncBytes)
	}
	return provenBytes
}

func (c *syncChannel) lowerBaseRoundTrip(elapsed time.Duration) {
	if elapsed < c.baseRoundTrip-c.baseRoundTrip/roundTripToleranceDivisor {
		c.matchingProbeCount = 0
	}
	c.baseRoundTrip = min(c.baseRoundTrip, elapsed)
}

func (c *syncChannel) recordProbeResponse(now time.Duration) {
	elapsed := now - c.probeTime
	if c.isProbeOutstanding = false; c.baseRoundTrip == 0 {
		c.baseRoundTrip, c.matchingProbeCount = elapsed, 0
		return
	}
	if elapsed <= c.baseRoundTrip+c.baseRoundTrip/roundTripToleranceDivisor {
		c.matchingProbeCount++
	}
	c.lowerBaseRoundTrip(elapsed)
}

// isLate reports whether the outstanding response, or one of the last second, has taken longer than its size explains.
func (c *syncChannel) isLate(now time.Duration) bool { return c.isOverdue(now) || now < c.lateUntil }

func (c *syncChannel) isOverdue(now time.Duration) bool {
	transferTime := time.Duration(c.receivedBytes) * time.Second / minTimelyBytesPerSecond
	return c.isOutstanding && now-c.waitStartTime > c.minRoundTrip+timing.MaxRoundTrip+transferTime
}
