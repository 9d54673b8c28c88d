package rationale

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"

	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

// Every holder is needed. Batches that queue at a slow disk must share its fsyncs.
func TestDueReplyWaitsForNoEarlierBatch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var syncDuration atomic.Int64
		committee := startDistantCommittee(t, 4)
		committee.stopReplicas(2, 3)
		holder := committee.replicas[2]
		holder.settings.environment.FileSystem = errorfs.Wrap(holder.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, shardstore.FileSuffix) {
				time.Sleep(time.Duration(syncDuration.Load()))
			}
			return nil
		}))
		committee.startReplicas(2)
		time.Sleep(3 * time.Second)
		committee.disperseTexts(1, 0)
		for _, duration := range []time.Duration{0, 400 * time.Millisecond} {
			syncDuration.Store(int64(duration))
			var group sync.WaitGroup
			for index := range 20 {
				time.Sleep(30 * time.Millisecond)
				group.Go(func() {
					start := time.Now()
					_, err := committee.replicas[0].Disperse(t.Context(), rationaletest.GenerateText(100+index, 1000))
					assert.NoError(t, err)
					// A batch waits for at most two fsyncs, each of which follows an equal pause.
					assert.LessOrEqual(t, time.Since(start), timing.ReleaseInterval+2*(linkDelay+shardstore.GroupCommitDelay)+4*duration)
				})
			}
			group.Wait()
		}
	})
}

func TestRepliesOfBusyAuthorsShareAnFsyncBeforeTheirRelease(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const replyCount = 8
		var syncCount atomic.Int32
		committee := newTestCommittee(t, 4)
		holder := committee.replicas[0]
		holder.settings.environment.FileSystem = errorfs.Wrap(holder.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, shardstore.FileSuffix) {
				syncCount.Add(1)
			}
			return nil
		}))
		committee.startReplicas(0, 1, 2, 3)
		committee.disperseTexts(16, 0, 1, 2, 3)
		time.Sleep(time.Until(time.Now().Truncate(timing.ReleaseInterval).Add(timing.ReleaseInterval)))
		release := time.Now().Add(timing.ReleaseInterval)
		syncCount.Store(0)
		var group sync.WaitGroup
		for index := range replyCount {
			time.Sleep(timing.ReleaseInterval / (2 * replyCount))
			group.Go(func() {
				_, err := committee.replicas[index%4].Disperse(t.Context(), rationaletest.GenerateText(100+index, 1000))
				assert.NoError(t, err)
				assert.WithinRange(t, time.Now(), release.Add(-timing.MaxReleaseLead), release)
			})
		}
		group.Wait()
		synctest.Wait()
		assert.EqualValues(t, 1, syncCount.Load())
	})
}
