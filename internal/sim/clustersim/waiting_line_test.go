package clustersim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestWaitingLineUnderFaults runs a fifth as many seeds as TestSeeds, with claims in the waiting line during the faults.
func TestWaitingLineUnderFaults(t *testing.T) {
	returnedCount := 0
	for seed := *firstSeed; seed <= *firstSeed+*seedCount/5; seed++ {
		options := buildOptions(seed, 4)
		options.HasScarceRoom = true
		report, err := Run(options)
		require.NoError(t, err, "seed %d", seed)
		returnedCount += report.Counts[CoverageReturnedClaim]
	}
	require.Positive(t, returnedCount)
}
