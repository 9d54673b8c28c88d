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
	// phaseProposing lasts for timing.OrderingRounds.
	phaseProposing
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

// windowMark is an admissionMark whose startTime and startRound are those of its current phase.
type windowMark struct {
	admissionMark
	startRound uint64
}

// windowTimer counts the admissions whose answer window has passed.
type windowTimer struct {
	// phases holds the marks of each phase in ascending order. A later phase has the earlier admissions.
	phases    [phaseCount][]windowMark
	watermark uint64
}

func (t *windowTimer) enterPhase(phase int, mark admissionMark, now time.Duration, round uint64) {
	if phase == phaseCount {
		t.watermark = mark.admissionCount
		return
	}
	mark.startTime = now
	t.phases[phase] = append(t.phases[phase], windowMark{mark, round})
}

// restartWindows returns every open window to its first phase.
func (t *windowTimer) restartWindows(now time.Duration, round uint64) {
	previous := t.phases
	clear(t.phases[:])
	for _, marks := range slices.Backward(previous[:]) {
		for _, mark := range marks {
			t.enterPhase(phaseAnnouncing, mark.admissionMark, now, round)
		}
	}
}

// passMarks moves each mark past the phases that have ended. It returns the next time at which a phase
// ends without a further round, or noDeadline.
func (t *windowTimer) passMarks(now time.Duration, rounds Rounds, answers *answerTracker) time.Duration {
	nextDeadline := noDeadline
	for phase := range t.phases {
		for ; len(t.phases[phase]) > 0; t.phases[phase] = t.phases[phase][1:] {
			mark := t.phases[phase][0]
			if deadline := mark.computeDeadline(phase, rounds, answers); deadline > now {
				nextDeadline = min(nextDeadline, deadline)
				break
			}
			t.enterPhase(phase+1, mark.admissionMark, now, rounds.Acknowledged)
		}
	}
	return nextDeadline
}

func (m windowMark) computeDeadline(phase int, rounds Rounds, answers *answerTracker) time.Duration {
	switch {
	case phase == phaseAnnouncing && rounds.Own > m.startRound, phase == phaseProposing && rounds.Acknowledged >= m.startRound+timing.OrderingRounds:
		return m.startTime
	case phase == phaseAnswering && m.admissionCount <= answers.heldIndex:
		return m.startTime + answers.lengthenWindow(m.window) + timing.VoteMargin
	case phase == phaseAccepting:
		return m.startTime + timing.OrderingMargin
	}
	return noDeadline
}

// isAwaitingRounds reports whether a window at or above firstIndex cannot end without further rounds.
func (t *windowTimer) isAwaitingRounds(firstIndex uint64) bool {
	return slices.ContainsFunc([][]windowMark{t.phases[phaseAnnouncing], t.phases[phaseProposing]}, func(marks []windowMark) bool {
		return len(marks) > 0 && marks[len(marks)-1].admissionCount > firstIndex
	})
}
