package shardstore

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestSmallWritesLeaveHalfOfASlowDiskIdle(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		syncDuration      time.Duration
		shardBytes        int
		expectedBusyShare float64
	}{
		"few operations": {200 * time.Millisecond, 1000, 0.5},
		"low bandwidth":  {200 * time.Millisecond, BatchBytes, 0.95},
		"healthy":        {4 * GroupCommitDelay, 1000, 0.8},
	} {
		synctest.Test(t, func(t *testing.T) {
			var busyTime atomic.Int64
			store := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, FileSuffix) {
					time.Sleep(test.syncDuration)
					busyTime.Add(int64(test.syncDuration))
				}
				return nil
			})))
			defer store.Close()
			start := time.Now()
			for number := range uint64(10) {
				_, err := store.AppendShards([]*wire.Shard{{Segment: number, Data: make([]byte, test.shardBytes)}})
				require.NoError(t, err)
			}
			require.InDelta(t, test.expectedBusyShare, float64(busyTime.Load())/float64(time.Since(start)), 0.05, name)
		})
	}
}
