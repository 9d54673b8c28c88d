package repair

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

// backlogStarts is a Deliveries with unlimited quotas.
type backlogStarts map[uint32]uint64

func (backlogStarts) HasRepairQuota(uint32) bool { return true }

func (b backlogStarts) GetBacklogStart(author uint32) uint64 { return b[author] }

// newTestRepairer returns replica 0 of 7, which holds only segment 2 of author 3.
func newTestRepairer(t *testing.T, deliveries Deliveries) *Repairer {
	store, err := shardstore.Open(shardstore.Config{
		Environment: storage.Environment{FileSystem: vfs.NewMem()}.WithDefaults(), Directory: "/data", Fail: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	_, err = store.AppendShards([]*wire.Shard{{Author: 3, Segment: 2, Data: []byte("data")}})
	require.NoError(t, err)
	view := clusterview.New(clusterview.Config{ReadClock: time.Now}, simkeys.NewCommittee("test", 7).Membership)
	return New(t.Context(), store, retrieval.NewCollector(view, store, nil), deliveries, Config{BurstBytes: 1})
}

func TestFaultyPeersCannotChangeRebuildProgress(t *testing.T) {
	repairer := newTestRepairer(t, backlogStarts{})
	reportMissingShards := func(peer int, storedBytes uint64) {
		repairer.sources[peer].hasMissingShards.Store(true)
		repairer.sources[peer].storedBytes.Store(storedBytes)
	}
	reportMissingShards(1, 1<<60)
	reportMissingShards(2, 1<<60)
	_, isRebuilding := repairer.GetRebuildProgress()
	require.False(t, isRebuilding)
	reportMissingShards(3, 4*repairer.store.SumStoredBytes())
	progress, isRebuilding := repairer.GetRebuildProgress()
	require.True(t, isRebuilding)
	require.InDelta(t, 0.25, progress, 0.001)
}

func TestRepairSkipsDroppedStoredRepeatedAndBackloggedSegments(t *testing.T) {
	repairer := newTestRepairer(t, backlogStarts{3: 5})
	repairer.SwapLedgerState(clusterview.LedgerState{RetentionHorizon: time.Unix(0, 2)})
	dropped, stored := &wire.ShardSummary{Author: 3, Segment: 1}, &wire.ShardSummary{Author: 3, Segment: 2}
	missing, backlogged := &wire.ShardSummary{Author: 3, Segment: 4}, &wire.ShardSummary{Author: 3, Segment: 5}
	ofOtherAuthor := &wire.ShardSummary{Author: 2, Segment: 6}
	var result rebuildResult
	selected, err := repairer.selectRebuilds(1, []*wire.ShardSummary{missing, dropped, stored, missing, backlogged, ofOtherAuthor}, &result)
	require.NoError(t, err)
	require.Equal(t, []*wire.ShardSummary{missing, ofOtherAuthor}, selected)
	require.Equal(t, []*wire.ShardSummary{backlogged}, result.postponed)
}
