package voting

import (
	"time"

	"github.com/lorvane/quorate/internal/core/timing"
)

// votingClock measures the time during which a vote of this replica could have been ordered. It stops
// during an interruption: a pause of the process, or a failure of ordering or dispersal.
type votingClock struct {
	timing.PauseDetector
	elapsed   time.Duration
	isRunning bool
}

// advanceTo moves the clock to the host's time now. It returns the duration for which the process has run
// meanwhile, which is 0 after a pause, and whether an interruption has just ended.
func (c *votingClock) advanceTo(now time.Duration, canVote bool) (step time.Duration, wasPaused, hasResumed bool) {
	step, wasPaused = c.MeasureStep(now)
	wasRunning := c.isRunning
	if c.isRunning = canVote && !wasPaused; !wasRunning || !c.isRunning {
		return step, wasPaused, c.isRunning
	}
	c.elapsed += step
	return step, false, false
}

// admissionMark says when, on the voting clock, the ledger reached an admission count.
type admissionMark struct {
	admissionCount uint64
	startTime      time.Duration
	// window is the longest answer window that the attempts since the previous mark pin.
	window time.Duration
}

// watermarkTimer turns the voting clock into the number of admissions whose timer has run out.
type watermarkTimer struct {
	// marks holds the marks that have not run out, in ascending order.
	marks     []admissionMark
	watermark uint64
}

// addMark reports false, and has no effect, unless mark raises the admission count.
func (t *watermarkTimer) addMark(mark admissionMark) bool {
	lastCount := t.watermark
	if len(t.marks) > 0 {
		lastCount = t.marks[len(t.marks)-1].admissionCount
	}
	if mark.admissionCount > lastCount {
		t.marks = append(t.marks, mark)
	}
	return mark.admissionCount > lastCount
}

// passMarks raises the watermark over the marks whose deadline is at most elapsed. It returns the
// deadline of the next mark, or noDeadline.
func (t *watermarkTimer) passMarks(elapsed time.Duration, getDeadline func(admissionMark) time.Duration) time.Duration {
	for len(t.marks) > 0 {
		if deadline := getDeadline(t.marks[0]); deadline > elapsed {
			return deadline
		}
		t.watermark, t.marks = t.marks[0].admissionCount, t.marks[1:]
	}
	return noDeadline
}
