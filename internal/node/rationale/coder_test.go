package rationale

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestRebuiltShardEqualsTheOriginal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, replicaCount := range []int{1, 2, 3, 4, 5, 7, 10, 13, 16, 17, 31} {
		coder := newCoder(replicaCount, true)
		for trial := range 12 {
			shards := coder.encodeInCode(segmentID{number: 1}, trial%2 == 0, generateText(trial, 300))
			set := make([]*wire.Shard, replicaCount)
			for _, holder := range random.Perm(replicaCount)[:coder.getCode(shards[0]).dataShardCount] {
				set[holder] = shards[holder]
			}
			for holder, expected := range shards {
				rebuilt, err := coder.rebuildShard(set, holder)
				require.NoError(t, err)
				require.True(t, expected.EqualVT(rebuilt), "shard %d of %d in trial %d", holder, replicaCount, trial)
			}
		}
	}
}
