package launch

import (
	"context"
	"os"
	"runtime/debug"
)

const (
	// At the runtime's default of 100, collection takes a sixth of a loaded node's CPU time.
	nodeGCPercent = 400
	// nodeMemoryLimitBytes leaves room within 2 GiB for the block caches, which are outside the
	// Go heap in a build with cgo, and for the program text.
	nodeMemoryLimitBytes = 1500 << 20
)

// ConfigureRuntime sets the defaults of a node process. GOGC and GOMEMLIMIT override them, and
// GOMAXPROCS is an upper bound.
func ConfigureRuntime(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(nodeGCPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(nodeMemoryLimitBytes)
	}
	requestHugePages()
	go scaleProcessors(ctx)
}
