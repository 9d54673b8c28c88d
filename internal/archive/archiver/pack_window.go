package archiver

import (
	"math"
	"slices"
	"time"
)

const (
	// maxConcurrentPacks sustains 1,500 claims a second while a pack takes 4 s. Each holds about 27 MB of extents.
	maxConcurrentPacks = 24
	initialPackCount   = 12
	failedPackDuration = time.Duration(math.MaxInt64)
	// fastPackDuration is a quarter of the timeout of a pack's downloads.
	fastPackDuration = 5 * time.Second
)

// packWindow is the number of packs that a task processes at once. Concurrent packs share the links and processors
// of the nodes, so with a fixed number, all of them could exceed their timeout in every step.
type packWindow struct {
	size, maxSize int
	// durations holds those of the last size packs, with failedPackDuration for a failure.
	durations []time.Duration
	// finishedCount is the number of packs since the last call of recordStep.
	finishedCount int
}

func newPackWindow(maxSize int) packWindow {
	return packWindow{size: min(initialPackCount, maxSize), maxSize: maxSize}
}

// recordPack takes a pack that has started in a window of startSize. isLast means that no other pack runs. Congestion delays
// most packs, so the median decides. A quick failure, such as a reset connection, is no sign of it.
func (w *packWindow) recordPack(startSize int, duration time.Duration, hasFailed, isLast bool) {
	if startSize != w.size || hasFailed && duration < fastPackDuration {
		return
	}
	if hasFailed {
		duration = failedPackDuration
	}
	w.durations = append(w.durations[max(0, len(w.durations)+1-w.size):], duration)
	if w.finishedCount++; isLast || w.finishedCount >= w.size {
		median := slices.Sorted(slices.Values(w.durations))[len(w.durations)/2]
		if w.recordStep(w.finishedCount, median, median == failedPackDuration); w.size != startSize {
			w.durations = nil
		}
		w.finishedCount = 0
	}
}

// recordStep takes the number of packs in a step, their typical duration, and whether they have failed.
func (w *packWindow) recordStep(packCount int, duration time.Duration, hasFailed bool) {
	switch {
	case hasFailed:
		w.size = 1
	case duration > 2*fastPackDuration:
		w.size = max(1, w.size/2)
	case duration < fastPackDuration && packCount >= w.size:
		w.size = min(w.maxSize, 2*w.size)
	}
}
