package node

import (
	"os"
	"runtime/debug"
)

const (
	// At the runtime's default of 100, collection takes a sixth of a loaded node's CPU time.
	gcPercent = 400
	// memoryLimitBytes leaves room within 2 GiB for the block caches, which are outside the
	// Go heap in a build with cgo, and for the program text.
	memoryLimitBytes = 1750 << 20
)

// ConfigureRuntime sets the garbage collector's defaults for a node process. The environment
// variables GOGC and GOMEMLIMIT override them.
func ConfigureRuntime() {
	requestHugePages()
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimitBytes)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
