package archiver

import "time"

const (
	// maxConcurrentPacks sustains 750 claims a second while a pack takes 4 s. Each needs about 100 MB.
	maxConcurrentPacks = 12
	// fastPackDuration is a quarter of the timeout of a pack's downloads.
	fastPackDuration = 5 * time.Second
)

// packWindow is the number of packs that a task processes at once. Concurrent packs share the links and processors
// of the nodes, so with a fixed number, all of them could exceed their timeout in every step.
type packWindow struct{ size, maxSize int }

func newPackWindow(maxSize int) packWindow { return packWindow{size: 1, maxSize: maxSize} }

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
