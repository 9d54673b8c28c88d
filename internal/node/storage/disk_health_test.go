package storage

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Pebble times its operations with a clock that testing/synctest does not replace.
func TestMonitorReportsAStalledSyncUntilItReturns(t *testing.T) {
	t.Parallel()
	release := make(chan struct{})
	monitor := NewDiskMonitor(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			<-release
		}
		return nil
	})), slog.New(slog.DiscardHandler))
	defer monitor.Close()
	file, err := monitor.FileSystem.Create("stalled", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, monitor.CheckStall())
	results := make(chan error)
	go func() { results <- file.SyncData() }()
	require.Eventually(t, func() bool { return monitor.CheckStall() != nil }, time.Minute, 50*time.Millisecond)
	close(release)
	require.NoError(t, <-results)
	require.Eventually(t, func() bool { return monitor.CheckStall() == nil }, time.Minute, 50*time.Millisecond)
	require.NoError(t, file.Close())
}
