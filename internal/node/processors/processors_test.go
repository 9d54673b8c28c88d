package processors

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountFollowsTheLoad(t *testing.T) {
	c := newController(8)
	for _, step := range []struct {
		name                       string
		usedCores                  float64
		sampleCount, expectedCount int
	}{
		{"start", 0.1, 1, 8},
		{"light load", 0.1, 20, 1},
		{"short peak", 0.7, 1, 1},
		{"between the limits", 0.35, 40, 1},
		{"medium load", 0.5, 40, 2},
		{"between the limits again", 0.35, 40, 2},
		{"saturation", 1.6, 1, 8},
		{"high load", 3, 40, 8},
		{"idle", 0, 20, 1},
	} {
		for range step.sampleCount {
			c.addSample(step.usedCores)
		}
		require.Equal(t, step.expectedCount, c.count, step.name)
	}
}

func TestTimersStayCoarseUntilAllProcessorsAreSaturated(t *testing.T) {
	c := newController(4)
	for range 20 {
		require.Equal(t, 4, c.addSample(1.7))
		require.True(t, c.hasSpareProcessors)
	}
	c.addSample(3.5)
	require.False(t, c.hasSpareProcessors)
	c.addSample(1.7)
	require.True(t, c.hasSpareProcessors)
}
