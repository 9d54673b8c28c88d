package launch

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// Reused chunks covered a quarter of the range, and zeroing them delayed a start by up to 2.5 s.
func TestHugePageRequestCoversTheHeapLimit(t *testing.T) {
	requestHugePages()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	require.Greater(t, statistics.HeapSys, uint64(nodeMemoryLimitBytes-hugePageChunkBytes))
}
