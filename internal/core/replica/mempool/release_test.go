package mempool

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
		var pool Pool
		for _, delay := range []time.Duration{releaseDelay, timing.MaxReleaseLead / 2} {
			pool.AddVote(now, timing.Release{Delay: delay, Interval: timing.ReleaseInterval}, []byte{1})
			require.Equal(t, expected, pool.GetReleaseTime(), "releaseDelay %v", releaseDelay)
		}
	}
}

func TestLaterBatchesDoNotPostponeARelease(t *testing.T) {
	var pool Pool
	config := consensus.NewConfig(4, 0)
	for index := range 3 {
		require.NoError(t, pool.AddClientItem(&wire.Item{Kind: &wire.Item_Submissions{Submissions: &wire.SubmissionBatch{}}}, true))
		pool.ScheduleBatches(time.Duration(index), timing.Release{Delay: timing.ReleaseInterval, Interval: timing.ReleaseInterval})
		require.Equal(t, timing.ReleaseInterval, pool.GetReleaseTime())
	}
	require.Empty(t, pool.TakePayload(0, config, config.MaxBlockCost))
	require.NoError(t, pool.AddClientItem(&wire.Item{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{}}}, true))
	require.Zero(t, pool.GetReleaseTime(), "an admin command waits for no release")
	require.Len(t, pool.TakePayload(timing.ReleaseInterval-timing.MaxReleaseLead, config, config.MaxBlockCost), 4)
}

func TestBatchWaitsForItsReleaseOnlyIfThatSavesARound(t *testing.T) {
	const interval = timing.ReleaseInterval / 2
	config := consensus.NewConfig(4, 0)
	for roundDelay, expectedCount := range map[time.Duration]int{10 * time.Millisecond: 0, 80 * time.Millisecond: 1} {
		var pool Pool
		require.NoError(t, pool.AddClientItem(&wire.Item{Kind: &wire.Item_Submissions{Submissions: &wire.SubmissionBatch{}}}, true))
		pool.ScheduleBatches(0, timing.Release{Delay: interval - time.Millisecond, Interval: interval})
		pool.StartBlock(roundDelay)
		require.Len(t, pool.TakePayload(0, config, config.MaxBlockCost), expectedCount, "roundDelay %v", roundDelay)
	}
}
