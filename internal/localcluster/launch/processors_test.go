package launch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountFallsSlowlyAndRisesAtOnce(t *testing.T) {
	scaler := processorScaler{maxCount: 8}
	for range 2 {
		for range minLightSampleCount - 1 {
			require.Equal(t, 8, scaler.selectCount(0.1))
		}
		require.Equal(t, 1, scaler.selectCount(0.1))
		require.Equal(t, 1, scaler.selectCount(lightLoadCores))
		require.Equal(t, 8, scaler.selectCount(0.9))
	}
}
