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
					assert.LessOrEqual(t, time.Since(start), timing.SealInterval+2*(linkDelay+shardstore.SyncInterval)+4*duration)
				})
			}
			group.Wait()
		}
	})
}
