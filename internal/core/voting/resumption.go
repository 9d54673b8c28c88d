package voting

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// resumption continues the timers after a restart or a state transfer. Absence and expiry need the reports of
// a quorum, so timers that started again from 0 would let a rolling restart postpone both for as long as it lasts.
type resumption struct {
	// previouslyAbsent is from the last ordered report of an earlier incarnation. It is outdated until isReady.
	previouslyAbsent replicaset.Set
	isReady          bool
	// The timers of the attempts below admissionCount have not run since their admission.
	admissionCount uint64
	// Until pauseLagEndTime on the voting clock, the replica may be executing admissions that it missed in a pause.
	pauseLagEndTime time.Duration
}

func (p *Participant) readPreviousReport() {
	if report, incarnation := p.ledger.GetReport(p.config.Self); incarnation != p.config.Incarnation {
		p.resumption.previouslyAbsent = replicaset.Set(report.GetAbsentMask())
	}
}

// isStillAbsent repeats only what the ledger would still count if the replica had not started again.
func (p *Participant) isStillAbsent(peer int) bool {
	return p.resumption.isReady && p.resumption.previouslyAbsent.Contains(peer) && p.config.GetSilenceDuration(peer) >= p.clock.GetLastReading()
}

// resumeTimers starts the timers of the attempts that have none. The time that the replica's own reports prove
// counts toward their expiry, up to half of it, so that a repeated model call still has a whole window.
func (p *Participant) resumeTimers() {
	p.readPreviousReport()
	p.resumption.isReady = true
	admissionCount := p.ledger.GetAdmissionCount()
	if admissionCount <= p.expiryTimer.markedCount {
		return
	}
	p.resumption.admissionCount = admissionCount
	addExpiryMark := func(watermark uint64, age time.Duration) {
		p.expiryTimer.addMark(admissionMark{admissionCount: watermark, startTime: p.clock.elapsed - min(age, p.config.Expiry/2)})
	}
	report, _ := p.ledger.GetReport(p.config.Self)
	if window := p.ledger.FindLastOpenWindow(report.GetWindowWatermark()); window > 0 {
		addExpiryMark(report.GetWindowWatermark(), window)
	}
	if window := p.ledger.FindLastOpenWindow(report.GetRevoteWatermark()); window > 0 {
		addExpiryMark(report.GetRevoteWatermark(), window/2)
	}
	p.addAdmissions(admissionCount, p.ledger.FindLongestOpenWindow(), 0)
}

// recordPause treats the running timers as resumed, because pauses of replicas in turn would postpone each expiry.
func (p *Participant) recordPause() {
	p.resumption.admissionCount, p.resumption.pauseLagEndTime = p.expiryTimer.markedCount, p.clock.elapsed+p.config.Expiry/4
}

// computeExpiryWatermark lets f+1 reports replace a resumed timer. By induction, the timer of an honest
// replica has then run for the whole expiry, so Byzantine replicas cannot shorten it.
func (p *Participant) computeExpiryWatermark() uint64 {
	if p.expiryTimer.watermark >= p.resumption.admissionCount {
		return p.expiryTimer.watermark
	}
	return max(p.expiryTimer.watermark, min(p.resumption.admissionCount, p.ledger.FindHonestExpiryWatermark()))
}
