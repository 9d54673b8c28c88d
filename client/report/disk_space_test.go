package report

import (
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
)

// A gateway that cannot save its checkpoint returns no record, so the index must not take the last bytes of its disk.
func TestIndexStopsGrowingBeforeTheDiskIsFull(t *testing.T) {
	var availableBytes atomic.Uint64
	availableBytes.Store(minAvailableBytes - 1)
	source := newFakeSource(1)
	source.appendDecision(newCommit("a", startTime, 100))
	index := startIndex(t.TempDir(), source, slog.New(slog.DiscardHandler), func(string) (vfs.DiskUsage, error) {
		return vfs.DiskUsage{AvailBytes: availableBytes.Load()}, nil
	})
	defer index.Close()
	_, err := index.ListClaims(t.Context(), Filter{}, "", 1)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "MiB are available")

	availableBytes.Store(minAvailableBytes)
	require.Equal(t, []string{"a"}, listClaimIDs(listAllClaims(t, index, Filter{}, 1)))
}
