package timing

import "time"

// StallDetector detects a size that should grow and does not. The zero value waits for nothing.
type StallDetector struct {
	isWaiting, isStalled bool
	size                 uint64
	startTime            time.Duration
}

// ObserveSize records size, which is stalled once shouldGrow has held for timeout without a change of size.
func (d *StallDetector) ObserveSize(now time.Duration, size uint64, shouldGrow bool, timeout time.Duration) {
	if !d.isWaiting || size != d.size {
		d.size, d.startTime = size, now
	}
	d.isWaiting, d.isStalled = shouldGrow, shouldGrow && now-d.startTime >= timeout
}

// IsStalled returns the result of the last ObserveSize.
func (d *StallDetector) IsStalled() bool { return d.isStalled }

// SkipPause excludes pause from the current wait.
func (d *StallDetector) SkipPause(pause time.Duration) { d.startTime += pause }
