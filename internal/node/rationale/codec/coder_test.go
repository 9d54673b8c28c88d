package codec

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

func TestRebuiltShardEqualsTheOriginal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, replicaCount := range []int{1, 2, 3, 4, 5, 7, 10, 13, 16, 17, 31} {
		coder := NewCoder(replicaCount, true)
		for trial := range 12 {
			shards := coder.EncodeShards(&wire.Shard{Segment: 1, DataShardCount: uint32(trial % 2 * coder.HighRate.DataShardCount)}, rationaletest.GenerateText(trial, 300))
			set := make([]*wire.Shard, replicaCount)
			for _, holder := range random.Perm(replicaCount)[:coder.GetCode(shards[0]).DataShardCount] {
				set[holder] = shards[holder]
			}
			for holder, expected := range shards {
				rebuilt, err := coder.RebuildShard(set, holder)
				require.NoError(t, err)
				require.True(t, expected.EqualVT(rebuilt), "shard %d of %d in trial %d", holder, replicaCount, trial)
			}
		}
	}
}

func TestRebuildRefusesInvalidCodeWord(t *testing.T) {
	shards := BuildShards(&wire.Shard{}, [][]byte{{1}, {2}, {3}, {4}})
	_, err := NewCoder(4, false).RebuildShard([]*wire.Shard{shards[0], shards[1], nil, nil}, 2)
	require.ErrorContains(t, err, "do not match the root")
}
