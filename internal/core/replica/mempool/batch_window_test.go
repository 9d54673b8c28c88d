package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/consensus"
)

func TestBatchWindowFollowsTheRoundDelayAndLimitsNoVote(t *testing.T) {
	const itemBytes, voteCount, queuedCount = 1 << 10, 100, 200
	var pool Pool
	config := consensus.NewConfig(4, 0)
	for _, step := range []struct {
		roundDelay    time.Duration
		expectedCount int
	}{
		{500 * time.Millisecond, queuedCount},
		{4 * time.Second, queuedCount / 4},
		{0, queuedCount / 4},
		{time.Hour, minBatchWindowBytes / itemBytes},
		{100 * time.Millisecond, 10 * minBatchWindowBytes / itemBytes},
		{time.Nanosecond, queuedCount},
	} {
		pool.client = batchQueue{}
		for range queuedCount {
			pool.client.pushBatch(BatchID{}, make([]byte, itemBytes))
		}
		for range voteCount {
			pool.urgent.pushItem(make([]byte, itemBytes))
		}
		pool.window.startBlock(step.roundDelay)
		require.Equal(t, voteCount+step.expectedCount, len(pool.TakePayload(0, config, config.MaxBlockCost)), "%+v", step)
	}
}
