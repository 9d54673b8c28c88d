package rationale

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/sim/faultfs"
)

func TestRetentionDropsTheRepliesOfAnAuthorWhoseClockIsAhead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		author := committee.replicas[0]
		author.settings.readClock = func() time.Time { return time.Now().AddDate(1, 0, 0) }
		committee.startReplicas(0, 1, 2, 3)
		author.SetLedgerState(clusterview.LedgerState{Time: time.Now()})
		committee.waitForShards(committee.disperseTexts(3, 0), 0, 1, 2, 3)
		for _, holder := range committee.replicas {
			holder.SetLedgerState(clusterview.LedgerState{RetentionHorizon: time.Now().Add(11 * time.Second)})
			time.Sleep(time.Second)
			require.Empty(t, faultfs.ListFiles(t, holder.disk, testDirectory, shardstore.FileSuffix))
		}
	})
}

func TestRetentionRetriesAFailedDeletion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		holder := committee.replicas[0]
		var removalCount atomic.Int32
		holder.settings.environment.FileSystem = errorfs.Wrap(holder.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRemoveAll && strings.HasSuffix(operation.Path, shardstore.FileSuffix) && removalCount.Add(1) == 1 {
				return syscall.EIO
			}
			return nil
		}))
		committee.startReplicas(0)
		committee.storeSegments(3, 100, false)
		holder.SetLedgerState(clusterview.LedgerState{RetentionHorizon: time.Now()})
		time.Sleep(2 * holder.settings.pollInterval)
		require.EqualValues(t, 2, removalCount.Load())
		require.Empty(t, faultfs.ListFiles(t, holder.disk, testDirectory, shardstore.FileSuffix))
	})
}
