package node_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func waitUntilUnready(t *testing.T, c *testcluster.Cluster, nodeIndex int, expectedCause string) {
	require.Eventually(t, func() bool {
		response, err := http.Get("http://" + c.Nodes[nodeIndex].MetricsAddress + "/readyz")
		require.NoError(t, err)
		defer response.Body.Close()
		cause, _ := io.ReadAll(response.Body)
		return response.StatusCode == http.StatusServiceUnavailable && strings.HasPrefix(string(cause), expectedCause)
	}, runbookTimeout, 100*time.Millisecond)
}

func TestNodeWithAStalledDiskIsNotReady(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	var stall sync.RWMutex
	c := testcluster.Start(t, testcluster.Options{ConfigureNode: func(index int, options *node.Options) {
		options.Hooks.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if index == 0 && operation.Kind == errorfs.OpFileSyncData {
				stall.RLock()
				defer stall.RUnlock()
			}
			return nil
		}))
	}})
	func() {
		stall.Lock()
		defer stall.Unlock()
		waitUntilUnready(t, c, 0, "stalled disk")
	}()
	c.WaitUntilNodeReady(0)
}

func TestNodeExportsTheOffsetOfItsClock(t *testing.T) {
	t.Parallel()
	c := &loadedCluster{Cluster: testcluster.Start(t, testcluster.Options{}), t: t}
	// Record time lags behind a correct clock, by the time that it takes to order a report.
	require.Eventually(t, func() bool { return c.readMetric(0, "quorate_clock_offset_seconds") > 0 }, runbookTimeout, 100*time.Millisecond)
}
