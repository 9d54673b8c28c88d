package rationale

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

type slowStore struct{ retrieval.Store }

func (s slowStore) ReadBatch(segments []*wire.ShardSummary, cutoff uint64) (*wire.ShardBatch, error) {
	time.Sleep(time.Millisecond)
	return s.Store.ReadBatch(segments, cutoff)
}

func TestOwnShardThatFollowsThoseOfPeersCompletesASetOfASmallerCommittee(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee, replicas := startWithLearners(t, "vvvvllllll")
		saved := committee.disperseTexts(1, 0)
		committee.setRoles("vvvvvvvvvv", replicas)
		holders := rationaletest.ListRange(0, len(replicas))
		committee.waitForShards(saved, holders...)
		reader := committee.replicas[0]
		collected := retrieval.NewCollector(reader.view, slowStore{reader.store}, reader.links).CollectShards(t.Context(), retrieval.CollectRequest{
			Segments: []*wire.ShardSummary{{Segment: saved[0].locator.Segment}}, Holders: holders, HedgeDelay: time.Second,
			Decode: func([]*wire.Shard) bool { return true },
		})
		require.True(t, collected[0].IsComplete)
	})
}
