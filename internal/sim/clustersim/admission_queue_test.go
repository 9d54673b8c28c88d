package clustersim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestAdmissionQueueUnderFaults runs a fifth as many seeds as TestSeeds, with claims in the admission queue during the faults.
func TestAdmissionQueueUnderFaults(t *testing.T) {
	rejectedCount := 0
	for seed := *firstSeed; seed <= *firstSeed+*seedCount/5; seed++ {
		options := buildOptions(seed, 4)
		options.HasScarceCapacity = true
		report, err := Run(options)
		require.NoError(t, err, "seed %d", seed)
		rejectedCount += report.Counts[CoverageRejectedClaim]
	}
	require.Positive(t, rejectedCount)
}
