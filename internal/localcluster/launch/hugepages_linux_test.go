package launch

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// Chunks that are collected early are reused, so they cover only part of the range and must be zeroed.
func TestHugePageRequestCoversTheHeapLimit(t *testing.T) {
	requestHugePages()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	require.Greater(t, statistics.HeapSys, uint64(nodeMemoryLimitBytes-hugePageChunkBytes))
}
