package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestVoteWaitsForItsReleaseUnlessItIsLate(t *testing.T) {
	const now = time.Minute
	for releaseDelay, expected := range map[time.Duration]time.Duration{
		0: now, timing.MaxReleaseLead: now + timing.MaxReleaseLead, timing.MaxReleaseLead + 1: now,
	} {
		var pool mempool
		for _, delay := range []time.Duration{releaseDelay, timing.MaxReleaseLead / 2} {
			pool.scheduleVote(now, delay)
			pool.urgent.pushItem([]byte{1})
			require.Equal(t, expected, pool.getReleaseTime(), "releaseDelay %v", releaseDelay)
		}
	}
}

func TestLaterBatchesDoNotPostponeARelease(t *testing.T) {
	var pool mempool
	config := consensus.NewConfig(replicaCount, 0)
	for index := range 3 {
		require.NoError(t, pool.queueClientItem(&wire.Item{Kind: &wire.Item_Submissions{Submissions: &wire.SubmissionBatch{}}}, true))
		pool.scheduleBatches(time.Duration(index), timing.ReleaseInterval)
		require.Equal(t, timing.ReleaseInterval, pool.getReleaseTime())
	}
	require.Empty(t, pool.takePayload(0, config, config.MaxBlockCost))
	require.NoError(t, pool.queueClientItem(&wire.Item{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{}}}, true))
	require.Zero(t, pool.getReleaseTime(), "an admin command waits for no release")
	require.Len(t, pool.takePayload(timing.ReleaseInterval-timing.MaxReleaseLead, config, config.MaxBlockCost), 4)
}
