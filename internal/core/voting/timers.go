package voting

import (
	"slices"
	"time"
)

// pauseThreshold is the gap between two calls of AdvanceTimers from which the process counts as having
// been paused. It is three times the longest gap on a running host.
const pauseThreshold = 1500 * time.Millisecond

// votingClock measures the time during which a vote of this replica could have been ordered. It stops
// during an interruption: a pause of the process, or a failure of ordering or dispersal.
type votingClock struct {
	elapsed time.Duration
	// resumedAt is the value of elapsed during the latest interruption.
	resumedAt time.Duration
	isRunning bool
	// lastAdvance is the host's time at the last call of advanceTo.
	lastAdvance time.Duration
}

// advanceTo moves the clock to the host's time now, and returns the duration that it has counted.
func (c *votingClock) advanceTo(now time.Duration, canVote bool) time.Duration {
	step, wasRunning := now-c.lastAdvance, c.isRunning
	c.lastAdvance, c.isRunning = now, canVote && step <= pauseThreshold
	if !wasRunning || !c.isRunning {
		c.resumedAt = c.elapsed
		return 0
	}
	c.elapsed += step
	return step
}

// admissionMark says when, on the voting clock, the ledger reached an admission count.
type admissionMark struct {
	admissionCount uint64
	admittedAt     time.Duration
	// window is the longest answer window that the attempts since the previous mark pin.
	window time.Duration
}

// watermarkTimer turns the voting clock into the number of admissions whose timer has run out.
type watermarkTimer struct {
	// marks holds the marks that have not run out, in ascending order.
	marks     []admissionMark
	watermark uint64
}

func (t *watermarkTimer) addMark(mark admissionMark) {
	lastCount := t.watermark
	if len(t.marks) > 0 {
		lastCount = t.marks[len(t.marks)-1].admissionCount
	}
	if mark.admissionCount > lastCount {
		t.marks = append(t.marks, mark)
	}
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

// A delayTracker keeps the last delaySampleCount samples, and ignores the longest one in each outlierRatio.
const delaySampleCount, outlierRatio = 64, 16

// delayTracker estimates the time that the replica's own answers take. It ignores outliers because
// the slowest honest replica ends every window while f replicas send no reports.
type delayTracker struct {
	samples     [delaySampleCount]time.Duration
	sampleCount int
	estimate    time.Duration
	isStale     bool
}

func (d *delayTracker) addSample(delay time.Duration) {
	d.samples[d.sampleCount%delaySampleCount] = delay
	d.sampleCount++
	d.isStale = true
}

// lengthenWindow adds to window twice the time by which the replica's own answers exceed it. The factor
// leaves room for peers whose models are slower still.
func (d *delayTracker) lengthenWindow(window time.Duration) time.Duration {
	if d.isStale {
		samples := d.samples
		sorted := samples[:min(d.sampleCount, delaySampleCount)]
		slices.Sort(sorted)
		d.estimate, d.isStale = sorted[len(sorted)-1-len(sorted)/outlierRatio], false
	}
	return window + 2*max(0, d.estimate-window)
}
