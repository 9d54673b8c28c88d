package voting

import (
	"cmp"
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// AvailableCapacity is the host's estimate of the further attempts on which it can vote in time.
type AvailableCapacity struct {
	AttemptCount int
	// BulkAttemptCount is the part of AttemptCount that bulk claims can use without delaying live ones.
	BulkAttemptCount int
	// RequestCount is the number of elements of Requests.Attempts that the host had received by then.
	RequestCount uint64
	// IsAdmissionQueueTooLong shortens the wait timeout.
	IsAdmissionQueueTooLong bool
}

// capacityReporter produces the part of a report that moves the admission queue.
type capacityReporter struct {
	// requestCount is the number of elements of Requests.Attempts that the host has been sent.
	requestCount uint64
	// The marks of waitTimer hold line counts.
	waitTimer             watermarkTimer
	reportedWaitWatermark uint64
	// With hasWaitingLiveClaim, oldestLiveIndex is the queue index of the oldest one after the previous commit.
	oldestLiveIndex     uint64
	hasWaitingLiveClaim bool
}

const (
	overloadWaitTimeout = 2 * time.Second
	// defaultMaxAdmissionWait precedes the 9 s after which a gateway ends a submission with an unknown outcome.
	defaultMaxAdmissionWait = 8 * time.Second
)

// computeMaxWaitTimeout returns the time after which a replica with expiry rejects a claim in the admission queue.
func (p *Participant) computeMaxWaitTimeout(expiry time.Duration) time.Duration {
	return min(expiry*2/5, cmp.Or(p.config.MaxAdmissionWait, defaultMaxAdmissionWait))
}

func (p *Participant) getMaxWaitTimeout() time.Duration {
	return p.computeMaxWaitTimeout(p.config.Expiry)
}

func (p *Participant) getWaitTimeout() time.Duration {
	if p.state.AvailableCapacity != nil && p.state.AvailableCapacity.IsAdmissionQueueTooLong {
		return min(overloadWaitTimeout, p.getMaxWaitTimeout())
	}
	return p.getMaxWaitTimeout()
}

// takeExpiryReduction must be called once for each commit. It returns what the admission queue deducts from the expiry of that
// commit's attempts, so that both together take at most 25 s by default. Expiries pass in the order of admission, so a claim
// that overtakes the oldest one takes the wait of that one.
func (p *Participant) takeExpiryReduction() time.Duration {
	c, wait := &p.capacity, time.Duration(0)
	if c.hasWaitingLiveClaim {
		if mark, exists := c.waitTimer.findMark(c.oldestLiveIndex); exists {
			wait = p.clock.GetLastReading() - mark.startTime
		}
	}
	c.oldestLiveIndex, c.hasWaitingLiveClaim = p.ledger.FindOldestLiveIndex()
	return max(0, min(wait, p.getMaxWaitTimeout())-p.config.Expiry/4)
}

// advanceWaitTimer uses the host's clock, because an overload can stop the voting clock, and only rejections relieve it.
func (p *Participant) advanceWaitTimer() {
	now := p.clock.GetLastReading()
	p.capacity.waitTimer.addMark(admissionMark{admissionCount: p.ledger.GetEnqueuedCount(), startTime: now})
	p.passMarks(&p.capacity.waitTimer, func(mark admissionMark) time.Duration {
		return p.clock.elapsed + mark.startTime + p.getWaitTimeout() - now
	})
}

// countAvailableCapacity deducts the attempts that were admitted after the host's estimate.
func (p *Participant) countAvailableCapacity() (liveCount, bulkCount uint64) {
	available := p.state.AvailableCapacity
	if available == nil {
		return 0, 0
	}
	usedCount := int(p.capacity.requestCount - available.RequestCount)
	return uint64(max(0, available.AttemptCount-usedCount)), uint64(max(0, available.BulkAttemptCount-usedCount))
}

func (p *Participant) isCapacityReportUrgent() bool {
	liveCount, bulkCount := p.countAvailableCapacity()
	return p.ledger.HasWaitingLiveClaim() && liveCount > 0 ||
		p.ledger.GetWaitingCount() > 0 && (bulkCount > 0 || p.capacity.waitTimer.watermark > p.capacity.reportedWaitWatermark)
}

func (p *Participant) addCapacityReport(report *wire.Report) {
	p.capacity.reportedWaitWatermark = p.capacity.waitTimer.watermark
	if p.state.AvailableCapacity != nil && p.ledger.GetRules().Ledger.HasAdmissionQueue {
		liveCount, bulkCount := p.countAvailableCapacity()
		report.AdmissionLimit, report.BulkAdmissionLimit = new(p.ledger.GetAdmissionCount()+liveCount), p.ledger.GetAdmissionCount()+bulkCount
		report.WaitWatermark = p.capacity.waitTimer.watermark
	}
}
