package timing

import "time"

// PauseThreshold is the time between two readings of a PauseDetector from which the process counts as
// having been paused.
const PauseThreshold = 1500 * time.Millisecond

// PauseDetector separates the time in which the process runs from that in which it is paused. Its owner
// must call MeasureStep at least twice a second. The zero value has read the time 0.
type PauseDetector struct{ lastReading time.Duration }

// MeasureStep returns the time from the previous call to the monotonic time now, or 0 after a pause.
func (d *PauseDetector) MeasureStep(now time.Duration) (step time.Duration, wasPaused bool) {
	step, d.lastReading = now-d.lastReading, now
	if step > PauseThreshold {
		return 0, true
	}
	return step, false
}

// GetLastReading returns the argument of the last call of MeasureStep.
func (d *PauseDetector) GetLastReading() time.Duration { return d.lastReading }
