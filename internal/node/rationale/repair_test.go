package rationale

import (
	"bytes"
	"context"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/faultfs"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestRepairRestoresWipedDisks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, 13)
		base := committee.disperseTexts(1, rationaletest.ListRange(0, 13)...)
		saved := slices.Concat(base, committee.disperseTexts(2, rationaletest.ListRange(0, 13)...), committee.storeHighRateTexts(0))
		for first := 0; first < 12; first += 4 {
			committee.wipeReplicas(rationaletest.ListRange(first, first+4)...)
			committee.waitForShards(saved, rationaletest.ListRange(first, first+4)...)
		}
		// Every remaining shard is a rebuilt one.
		committee.stopReplicas(rationaletest.ListRange(8, 13)...)
		committee.requireRetrievable(0, saved)
		committee.stopReplicas(rationaletest.ListRange(5, 8)...)
		committee.requireRetrievable(0, base)
	})
}

func TestRepairCoversSeveralPages(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.startReplicas(0, 1)
		saved := committee.storeSegments(shardstore.MaxPageEntries+100, 50, false)
		committee.startReplicas(3)
		committee.waitForShards(saved, 3)
	})
}

func TestRepairRestoresOldDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, 4)
		saved := committee.disperseTexts(3, 0, 1)
		committee.stopReplicas(3)
		backup := committee.replicas[3].disk.CrashClone(vfs.CrashCloneCfg{})
		committee.startReplicas(3)
		saved = append(saved, committee.disperseTexts(3, 0, 1)...)
		committee.waitForShards(saved, 3)
		committee.stopReplicas(3)
		committee.replicas[3].setDisk(backup)
		committee.startReplicas(3)
		committee.waitForShards(saved, 3)
	})
}

func TestRepairRestoresSegmentsOfReplacedKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, 4)
		saved := committee.disperseTexts(3, 0)
		committee.stopReplicas(0)
		committee.replicas[0].key = simkeys.DeriveReplicaKey(99)
		next, err := committee.membership.WithReplacement(0, simkeys.FormatVerifierKey(0, simkeys.DeriveReplicaKey(99)), "")
		require.NoError(t, err)
		committee.membership = next
		for _, replica := range committee.replicas[1:] {
			replica.SetMembership(next)
		}
		committee.wipeReplicas(0)
		saved = append(saved, committee.disperseTexts(3, 0, 1)...)
		committee.waitForShards(saved, 0, 1, 2, 3)
		committee.wipeReplicas(1)
		committee.waitForShards(saved, 1)
	})
}

// A listed segment stays queued while the holders that could complete it are down.
func TestRepairRetriesAfterOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startTestCommittee(t, 4)
		saved := committee.disperseTexts(3, 0)
		committee.waitForShards(saved, 0, 1)
		// The restart of the author empties its outbox.
		committee.stopReplicas(0, 1, 2)
		committee.wipeReplicas(3)
		committee.startReplicas(0)
		waitUntil(t, "the segments are queued", func() bool { return committee.replicas[3].countQueuedRepairs(0) == len(saved) })
		committee.replicas[1].serverOptions = editResponses(func(response any) {
			if page, isPage := response.(*wire.ListShardsResponse); isPage {
				page.Segments = nil
			}
		})
		committee.startReplicas(1)
		committee.waitForShards(saved, 3)
	})
}

func TestScrubberRepairsDamagedFiles(t *testing.T) {
	t.Parallel()
	damages := map[string]func(*testing.T, vfs.FS, string){
		// Any other record may have been superseded by a repeated delivery.
		"flipped bit in the last record": func(t *testing.T, disk vfs.FS, path string) {
			faultfs.EditFile(t, disk, path, func(content []byte) []byte {
				content[len(bytes.TrimRight(content, "\x00"))-1] ^= 1
				return content
			})
		},
		"truncated": func(t *testing.T, disk vfs.FS, path string) {
			faultfs.EditFile(t, disk, path, func(content []byte) []byte { return content[:len(content)/2] })
		},
		"removed": func(t *testing.T, disk vfs.FS, path string) { require.NoError(t, disk.Remove(path)) },
		"corrupt header and no index": func(t *testing.T, disk vfs.FS, path string) {
			faultfs.EditFile(t, disk, path, faultfs.FlipBit(0))
			require.NoError(t, disk.RemoveAll(filepath.Join(testDirectory, shardstore.IndexName)))
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				committee := startTestCommittee(t, 4)
				saved := committee.disperseTexts(3, 0, 1)
				committee.waitForShards(saved, 0, 1, 2, 3)
				// The restart of the authors empties their outboxes.
				committee.stopReplicas(0, 1, 3)
				disk := committee.replicas[3].disk
				damage(t, disk, faultfs.ListFiles(t, disk, testDirectory, shardstore.FileSuffix)[0])
				committee.startReplicas(3)
				require.False(t, committee.hasShards(3, saved))
				committee.startReplicas(0, 1)
				committee.waitForShards(saved, 3)
			})
		})
	}
}

// Replica 6 reaches 3 holders, and each segment needs 4.
func TestUnrepairableBacklogCostsFewDownloadsAndShowsAsRebuild(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const segmentCount, rebuilder = 1000, 6
		committee := newTestCommittee(t, 7)
		var shardCount, pollCount atomic.Int64
		committee.replicas[0].serverOptions = editResponses(func(response any) {
			if batch, isBatch := response.(*wire.ShardBatch); isBatch {
				shardCount.Add(int64(len(batch.GetShards())))
			}
		})
		for holder := range 4 {
			committee.replicas[holder].settings.pollInterval = 1000 * time.Hour
			committee.replicas[holder].serverOptions = append(committee.replicas[holder].serverOptions, grpc.ChainUnaryInterceptor(
				func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
					pollCount.Add(1)
					return handler(ctx, request)
				}))
		}
		committee.startReplicas(0, 1, 2, 3)
		saved := committee.storeSegments(segmentCount, 50, true)
		committee.stopReplicas(3)
		committee.startReplicas(rebuilder)
		waitUntil(t, "the sources are polled repeatedly", func() bool {
			_, isRebuilding := committee.replicas[rebuilder].repairer.GetRebuildProgress()
			return isRebuilding && pollCount.Load() > 25
		})
		// Each of the 3 sources has one window of about 200 segments, and then one segment per author and poll.
		require.LessOrEqual(t, shardCount.Load(), 3*220+7*pollCount.Load())
		progress, _ := committee.replicas[rebuilder].repairer.GetRebuildProgress()
		require.Zero(t, progress)

		committee.startReplicas(3)
		committee.waitForShards(saved, rebuilder)
		waitUntil(t, "the rebuild is reported as finished", func() bool {
			_, isRebuilding := committee.replicas[rebuilder].repairer.GetRebuildProgress()
			return !isRebuilding
		})
	})
}

func TestBacklogOfAnAuthorEndsWithItsStream(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		committee.startReplicas(0)
		holder := committee.replicas[0]
		stream, err := committee.dialHolder(3, 0).StoreShards(committee.newContext())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&wire.ShardBatch{Shards: holder.view.GetCoder().EncodeSegment(codec.SegmentID{Number: 1, Author: 3}, []byte("segment"))[:1], BacklogStart: 5}))
		waitUntil(t, "the holder knows the backlog", func() bool { return holder.receiver.GetBacklogStart(3) == 5 })
		require.NoError(t, stream.CloseSend())
		waitUntil(t, "the backlog ends with the stream", func() bool { return holder.receiver.GetBacklogStart(3) == 0 })
	})
}
