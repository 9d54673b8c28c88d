package voting

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/timing"
)

// The window of an admission passes these phases in order. docs/guarantees.md proves that the report
// that follows them is ordered after every honest vote of that window.
const (
	// phaseAnnouncing awaits an own block that shows the admission to all peers.
	phaseAnnouncing = iota
	// phaseAnswering lasts for the answer window and timing.VoteMargin.
	phaseAnswering
	// phaseAcknowledging lasts for timing.OrderingRounds.
	phaseAcknowledging
	// phaseAccepting lasts for timing.OrderingMargin.
	phaseAccepting
	phaseCount
)

// Rounds is the progress of ordering at one replica.
type Rounds struct {
	// Own is the round of its last block, and Acknowledged the highest round of its acknowledgements.
	Own, Acknowledged uint64
	// AtCommit is the highest round that it had proposed in or completed when it decided the last executed
	// commit. Each own block above that round references the blocks that decide the commit.
	AtCommit uint64
}

// windowTimer has a timer for each phase. The last one counts the admissions whose answer window has passed.
type windowTimer [phaseCount]watermarkTimer

func (p *Participant) enterPhase(phase int, round uint64, marks ...admissionMark) {
	for _, mark := range marks {
		mark.startTime, mark.startRound = p.clock.elapsed, round
		p.windowTimer[phase].addMark(mark)
	}
}

// computeWindow returns the duration of the window of mark. Marks pass in order, so a window beyond the expiry
// would delay the revotes of later attempts past their own expiry.
func (p *Participant) computeWindow(mark admissionMark) time.Duration {
	return min(p.answers.lengthenWindow(mark.window), p.config.Expiry)
}

// restartWindows returns every open window to its first phase.
func (p *Participant) restartWindows(ownRound uint64) {
	previous := p.windowTimer
	p.windowTimer = windowTimer{phaseAccepting: {watermark: previous[phaseAccepting].watermark}}
	for _, timer := range slices.Backward(previous[:]) {
		p.enterPhase(phaseAnnouncing, ownRound, timer.marks...)
	}
}

// advanceWindows moves each window past the phases that have ended.
func (p *Participant) advanceWindows() {
	rounds := p.config.GetRounds()
	var passed []admissionMark
	for phase := range p.windowTimer {
		p.enterPhase(phase, rounds.Acknowledged, passed...)
		passed = p.passMarks(&p.windowTimer[phase], func(m admissionMark) time.Duration {
			switch {
			case phase == phaseAnnouncing && rounds.Own > m.startRound, phase == phaseAcknowledging && rounds.Acknowledged >= m.startRound+timing.OrderingRounds:
				return m.startTime
			case phase == phaseAnswering && m.admissionCount <= p.answers.heldIndex:
				return m.startTime + p.computeWindow(m) + timing.VoteMargin
			case phase == phaseAccepting:
				return m.startTime + timing.OrderingMargin
			}
			return noDeadline
		})
	}
}

// isAwaitingRounds reports whether a window at or above firstIndex cannot end without further rounds.
func (t *windowTimer) isAwaitingRounds(firstIndex uint64) bool {
	holdsWindow := func(phase int) bool { return t[phase].markedCount > max(t[phase].watermark, firstIndex) }
	return holdsWindow(phaseAnnouncing) || holdsWindow(phaseAcknowledging)
}
