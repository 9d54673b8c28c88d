package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseCountsAsNoTime(t *testing.T) {
	var detector PauseDetector
	for _, interval := range []time.Duration{PauseThreshold, time.Hour, time.Millisecond} {
		step, wasPaused := detector.MeasureStep(detector.GetLastReading() + interval)
		require.Equal(t, interval == time.Hour, wasPaused)
		require.Equal(t, interval%time.Hour, step)
	}
}
