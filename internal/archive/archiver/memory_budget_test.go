package archiver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive"
)

func TestTheBudgetOfTwoBucketsLeavesTheCollectorSpace(t *testing.T) {
	for _, limitBytes := range []int64{1 << 30, 3 << 30, FullMemoryBytes, 64 << 30} {
		budget := newMemoryBudget(limitBytes)
		// The shared extents are among those of the leading bucket's window, or replace them.
		windowBytes := budget.recentPackCount * archive.BundleSize * typicalExtentBytes
		liveBytes := budget.replyBytes + budget.laggingReplyBytes + (budget.fetchCount+budget.laggingFetchCount)*maxFillBytes +
			max(budget.sharedBytes, windowBytes) + windowBytes
		require.LessOrEqual(t, int64(liveBytes), min(limitBytes, FullMemoryBytes)*6/10, "limitBytes %d", limitBytes)
		require.Equal(t, max(1, budget.recentPackCount/12), budget.countFittingPacks(12*typicalRationaleBytes))
	}
}
