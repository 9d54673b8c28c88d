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

const overloadWaitTimeout = 2 * time.Second

// getMaxWaitTimeout returns the time after which a claim in the waiting line is returned, which is 8 s with the default expiry.
func (p *Participant) getMaxWaitTimeout() time.Duration { return p.config.Expiry * 2 / 5 }

func (p *Participant) getWaitTimeout() time.Duration {
	if p.state.Room != nil && p.state.Room.IsLineTooLong {
		return min(overloadWaitTimeout, p.getMaxWaitTimeout())
	}
	return p.getMaxWaitTimeout()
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
