package launch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapGoalFollowsTheLoadAndNotTheCache(t *testing.T) {
	computeGoalMiB := func(liveMiB, recentMiB float64) float64 {
		return liveMiB * (1 + float64(computeGCPercent(liveMiB*(1<<20), recentMiB*(1<<20)))/100)
	}
	for liveMiB := 110.0; liveMiB <= 250; liveMiB += 10 {
		require.InEpsilon(t, 512, computeGoalMiB(liveMiB, 200), 0.05, "light load with %v MiB live", liveMiB)
	}
	require.EqualValues(t, 100, computeGoalMiB(20, 1), "idle")
	require.EqualValues(t, 1500, computeGoalMiB(300, 3000), "full load")
	require.EqualValues(t, 1200, computeGoalMiB(600, 1), "a large heap that has stopped allocating")
	require.Equal(t, maxGCPercent, computeGCPercent(0, 0), "before the first collection")
}
