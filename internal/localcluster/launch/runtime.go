package launch

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	// At the runtime's default of 100, collection takes a sixth of a loaded node's CPU time.
	minGCPercent = 100
	maxGCPercent = 400
	// Most of a lightly loaded node's heap is the block cache, which fills over hours, and a fixed
	// percentage would multiply that growth. The heap therefore exceeds baseHeapGoalBytes only
	// to keep collections collectionInterval apart.
	baseHeapGoalBytes  = 512 << 20
	collectionInterval = 15 * time.Second
	adjustmentInterval = time.Second
	// gcPercentStep makes adjustments rare, because each one stops the world.
	gcPercentStep = 10
	// nodeMemoryLimitBytes leaves room within 2 GiB for the block caches, which are outside the
	// Go heap in a build with cgo, and for the program text.
	nodeMemoryLimitBytes = 1500 << 20
)

// ConfigureRuntime sets the defaults of a node process. GOGC and GOMEMLIMIT override them.
func ConfigureRuntime(ctx context.Context) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(nodeMemoryLimitBytes)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(maxGCPercent)
		go adjustGCPercent(ctx)
	}
}

// adjustGCPercent runs until ctx ends.
func adjustGCPercent(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	percent, recentBytes := maxGCPercent, 0.0
	for delay.Sleep(ctx, delay.GetTimeToMultiple(adjustmentInterval)) {
		previousTotal := samples[0].Value.Uint64()
		metrics.Read(samples)
		recentBytes += float64(samples[0].Value.Uint64()-previousTotal) - recentBytes*adjustmentInterval.Seconds()/collectionInterval.Seconds()
		if next := computeGCPercent(float64(samples[1].Value.Uint64()), recentBytes); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// computeGCPercent takes the live heap and the bytes allocated in about the last collectionInterval.
func computeGCPercent(liveBytes, recentBytes float64) int {
	percent := 100 * max(baseHeapGoalBytes-liveBytes, recentBytes) / liveBytes
	return int(min(max(percent, minGCPercent), maxGCPercent)) / gcPercentStep * gcPercentStep
}
