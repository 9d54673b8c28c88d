package main

import (
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// limitMemory sets the runtime's limit to maxBytes, within three quarters of the machine's or the container's memory. GOMEMLIMIT overrides it.
func limitMemory(maxBytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	if availableBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)(); err == nil {
		maxBytes = int64(min(uint64(maxBytes), availableBytes/4*3))
	}
	debug.SetMemoryLimit(maxBytes)
}
