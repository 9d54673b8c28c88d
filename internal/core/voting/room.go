package voting

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Room is the host's estimate of the further attempts on which it can vote in time.
type Room struct {
	AttemptCount int
	// BulkAttemptCount is the part of AttemptCount that bulk claims can use without delaying live ones.
	BulkAttemptCount int
	// RequestCount is the number of elements of Requests.Attempts that the host had received by then.
	RequestCount uint64
	// IsLineTooLong shortens the wait timeout.
	IsLineTooLong bool
}

// roomReporter produces the part of a report that moves the waiting line.
type roomReporter struct {
	// requestCount is the number of elements of Requests.Attempts that the host has been sent.
	requestCount uint64
	// The marks of waitTimer hold line counts.
	waitTimer             watermarkTimer
	reportedWaitWatermark uint64
}

// getWaitTimeout returns the time after which a claim in the waiting line is returned. With the default
// expiry it is at most 8 s.
func (p *Participant) getWaitTimeout() time.Duration {
	if p.state.Room != nil && p.state.Room.IsLineTooLong {
		return p.config.Expiry / 10
	}
	return p.getMaxWaitTimeout() - p.estimateOrderingWait()
}

// commitsPerClaim is the number of commits for which a claim of a burst waits outside its timers: two for the
// client's send window, and one each for its submission, the reports of room and the reports of its expiry.
const commitsPerClaim = 5

// estimateOrderingWait returns the time that delayed commits add to a claim, beyond a twentieth of the expiry. It counts
// as time in the waiting line. It ends at a quarter of the expiry, so it never shortens an expiry by more than the real wait.
func (p *Participant) estimateOrderingWait() time.Duration {
	return min(max(0, commitsPerClaim*p.state.MaxCommitDelay-p.config.Expiry/20), p.config.Expiry/4)
}

func (p *Participant) getMaxWaitTimeout() time.Duration { return p.config.Expiry * 2 / 5 }

// computeExpiryReduction returns the part of lineWait and estimateOrderingWait above a quarter of the expiry, so that by default
// they and the ballots take at most 25 s together. The remaining 17 s cover the queue that admission allows at a model endpoint,
// and the slowest call. Up to 2 s less remain only if a sudden commit delay has kept the claim in the line beyond getMaxWaitTimeout.
func (p *Participant) computeExpiryReduction(lineWait time.Duration) time.Duration {
	excessWait := min(max(0, lineWait-p.getMaxWaitTimeout()), p.state.MaxCommitDelay, p.config.Expiry/10)
	return max(0, min(lineWait+p.estimateOrderingWait(), p.getMaxWaitTimeout())-p.config.Expiry/4) + excessWait
}

// measureLineWait returns the time for which the claim with lineIndex has waited, or 0 if lineIndex is nil. Expiries
// pass in admission order, so a claim that overtakes the oldest one of the line must take the wait of that one.
func (p *Participant) measureLineWait(lineIndex *uint64) time.Duration {
	switch {
	case lineIndex == nil:
		return 0
	case *lineIndex < p.room.waitTimer.watermark:
		return p.clock.GetLastReading() - p.room.waitTimer.passedMark.startTime
	}
	for _, mark := range p.room.waitTimer.marks {
		if *lineIndex < mark.admissionCount {
			return p.clock.GetLastReading() - mark.startTime
		}
	}
	return 0
}

// advanceWaitTimer uses the host's clock, because an overload can stop the voting clock, and only returns relieve it.
func (p *Participant) advanceWaitTimer() {
	now := p.clock.GetLastReading()
	p.room.waitTimer.addMark(admissionMark{admissionCount: p.ledger.GetLineCount(), startTime: now})
	p.passMarks(&p.room.waitTimer, func(mark admissionMark) time.Duration {
		return p.clock.elapsed + mark.startTime + p.getWaitTimeout() - now
	})
}

// countRoom deducts the attempts that were admitted after the host's estimate.
func (p *Participant) countRoom() (liveCount, bulkCount uint64) {
	room := p.state.Room
	if room == nil {
		return 0, 0
	}
	usedCount := int(p.room.requestCount - room.RequestCount)
	return uint64(max(0, room.AttemptCount-usedCount)), uint64(max(0, room.BulkAttemptCount-usedCount))
}

func (p *Participant) isRoomReportUrgent() bool {
	liveCount, bulkCount := p.countRoom()
	return p.ledger.HasWaitingLiveClaim() && liveCount > 0 ||
		p.ledger.GetWaitingCount() > 0 && (bulkCount > 0 || p.room.waitTimer.watermark > p.room.reportedWaitWatermark)
}

func (p *Participant) addRoomReport(report *wire.Report) {
	p.room.reportedWaitWatermark = p.room.waitTimer.watermark
	if p.state.Room != nil && p.ledger.GetRules().Ledger.HasWaitingLine {
		liveCount, bulkCount := p.countRoom()
		report.AdmissionLimit, report.BulkAdmissionLimit = new(p.ledger.GetAdmissionCount()+liveCount), p.ledger.GetAdmissionCount()+bulkCount
		report.WaitWatermark = p.room.waitTimer.watermark
	}
}
