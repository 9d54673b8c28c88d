package storage

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyAnOperationThatOutlastsAPauseOfTheProcessIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := NewDiskMonitor(vfs.NewMem(), slog.New(slog.DiscardHandler))
		defer monitor.Close()
		reportAfter := func(elapsed, duration time.Duration) error {
			time.Sleep(elapsed)
			monitor.recordSlowOperation(vfs.DiskSlowInfo{Path: "file", OpType: vfs.OpTypeSyncData, Duration: duration})
			return monitor.CheckStall()
		}
		require.NoError(t, reportAfter(time.Minute, time.Minute), "the first tick after a pause")
		require.NoError(t, reportAfter(time.Millisecond, time.Minute+time.Millisecond), "a regular tick that follows at once")
		require.NoError(t, reportAfter(time.Minute, 2*time.Minute+time.Millisecond), "the first tick after a second pause")
		require.NoError(t, reportAfter(2*time.Second, time.Second), "another operation")
		require.ErrorContains(t, reportAfter(2*time.Second, stallThreshold), "has not returned for 3s")
		time.Sleep(stallReportLifetime)
		require.NoError(t, monitor.CheckStall())
	})
}

func TestFsyncThatDoesNotReturnIsStalledWithinFiveSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := NewDiskMonitor(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync {
				time.Sleep(6 * time.Second)
			}
			return nil
		})), slog.New(slog.DiscardHandler))
		file, err := monitor.FileSystem.Create("file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		stalls := make(chan error, 1)
		time.AfterFunc(5*time.Second, func() { stalls <- monitor.CheckStall() })
		time.Sleep(time.Millisecond)
		require.NoError(t, errors.Join(file.Sync(), file.Close(), monitor.Close()))
		require.ErrorContains(t, <-stalls, "has not returned")
	})
}
