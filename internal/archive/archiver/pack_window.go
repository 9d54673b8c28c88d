package archiver

import "time"

const (
	// maxConcurrentPacks sustains 1,500 claims a second while a pack takes 4 s. Each holds about 27 MB of extents.
	maxConcurrentPacks = 24
	initialPackCount   = 4
	// fastPackDuration is a quarter of the timeout of a pack's downloads.
	fastPackDuration = 5 * time.Second
)

// packWindow is the number of packs that a task processes at once. Concurrent packs share the links and processors
// of the nodes, so with a fixed number, all of them could exceed their timeout in every step.
type packWindow struct {
	size, maxSize int
	// finishedCount and slowest describe the packs since the last call of recordStep.
	finishedCount int
	slowest       time.Duration
}

func newPackWindow(maxSize int) packWindow {
	return packWindow{size: min(initialPackCount, maxSize), maxSize: maxSize}
}

// recordPack takes a pack that has started in a window of startSize. isLast means that no other pack runs.
// A quick failure, such as a reset connection, is no sign of congestion.
func (w *packWindow) recordPack(startSize int, duration time.Duration, hasFailed, isLast bool) {
	if startSize != w.size || hasFailed && duration < fastPackDuration {
		return
	}
	w.finishedCount, w.slowest = w.finishedCount+1, max(w.slowest, duration)
	if hasFailed || isLast || w.finishedCount >= w.size {
		w.recordStep(w.finishedCount, w.slowest, hasFailed)
		w.finishedCount, w.slowest = 0, 0
	}
}

// recordStep takes the number of packs in a step, the duration of its slowest, and whether any has failed.
func (w *packWindow) recordStep(packCount int, slowest time.Duration, hasFailed bool) {
	switch {
	case hasFailed:
		w.size = 1
	case slowest > 2*fastPackDuration:
		w.size = max(1, w.size/2)
	case slowest < fastPackDuration && packCount >= w.size:
		w.size = min(w.maxSize, 2*w.size)
	}
}
