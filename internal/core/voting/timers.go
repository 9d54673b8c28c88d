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
// meanwhile, which is 0 after a pause.
func (c *votingClock) advanceTo(now time.Duration, canVote bool) (step time.Duration, wasPaused bool) {
	step, wasPaused = c.MeasureStep(now)
	wasRunning := c.isRunning
	if c.isRunning = canVote && !wasPaused; wasRunning && c.isRunning {
		c.elapsed += step
	}
	return step, wasPaused
}

// admissionMark says when, on the voting clock, a timer started for the admissions up to a count.
type admissionMark struct {
	admissionCount uint64
	startTime      time.Duration
	// window is the longest answer window that the attempts since the previous mark pin.
	window time.Duration
	// heldDuration is that of the Participant at the admission, and is set only for the expiry.
	heldDuration time.Duration
}

// watermarkTimer turns the voting clock into the number of admissions whose timer has run out.
type watermarkTimer struct {
	// marks holds the marks that have not run out, in ascending order up to markedCount.
	marks                  []admissionMark
	markedCount, watermark uint64
	// passedMark is the newest mark that has run out.
	passedMark admissionMark
}

// addMark has no effect unless mark raises the admission count.
func (t *watermarkTimer) addMark(mark admissionMark) {
	if mark.admissionCount > t.markedCount {
		t.marks, t.markedCount = append(t.marks, mark), mark.admissionCount
	}
}

// findMark returns the mark that covers index, or the newest passed one if its timer has run out.
func (t *watermarkTimer) findMark(index uint64) (mark admissionMark, exists bool) {
	if index < t.watermark {
		return t.passedMark, true
	}
	for _, mark := range t.marks {
		if index < mark.admissionCount {
			return mark, true
		}
	}
	return admissionMark{}, false
}

// postponeMarks stops the running timers for step.
func (t *watermarkTimer) postponeMarks(step time.Duration) {
	for index := range t.marks {
		t.marks[index].startTime += step
	}
}

// passMarks raises the watermark of timer over the marks whose deadline on the voting clock has come.
func (p *Participant) passMarks(timer *watermarkTimer, getDeadline func(admissionMark) time.Duration) {
	for len(timer.marks) > 0 && p.isDue(getDeadline(timer.marks[0])) {
		timer.watermark, timer.passedMark, timer.marks = timer.marks[0].admissionCount, timer.marks[0], timer.marks[1:]
	}
}

// isDue reports whether the voting clock has reached deadline, and otherwise includes it in nextDeadline.
func (p *Participant) isDue(deadline time.Duration) bool {
	if deadline > p.clock.elapsed {
		p.nextDeadline = min(p.nextDeadline, deadline)
	}
	return deadline <= p.clock.elapsed
}
