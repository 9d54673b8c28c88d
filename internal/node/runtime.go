package node

import (
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/lorvane/quorate/internal/node/processors"
)

const (
	// At the runtime's default of 100, collection takes a sixth of a loaded node's CPU time.
	gcPercent = 400
	// minMemoryLimitBytes leaves space within 2 GiB for the block caches, which are outside the
	// Go heap in a build with cgo, and for the program text.
	minMemoryLimitBytes = 1750 << 20
	// A node on a large machine may use one part in memoryShareDivisor of it. Near the lower limit, the
	// collector would take a third of the processors at 5,000 claims a second.
	memoryShareDivisor, maxMemoryLimitBytes = 8, 4 << 30
)

// ConfigureRuntime sets the garbage collector's defaults for a node process. The environment
// variables GOGC and GOMEMLIMIT override them. GOMAXPROCS is the upper limit of the processors in use.
func ConfigureRuntime() {
	requestHugePages()
	go processors.FollowLoad()
	if os.Getenv("GOMEMLIMIT") == "" {
		// An unknown size is 0.
		availableBytes, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
		debug.SetMemoryLimit(int64(min(max(availableBytes/memoryShareDivisor, minMemoryLimitBytes), maxMemoryLimitBytes)))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
