package timing

import (
	"os"
	"regexp"
	"strconv"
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

// Each row of the proof's table names a bound, its terms and their sum, in milliseconds.
func TestConstantsAreTheTermsOfTheProof(t *testing.T) {
	page, err := os.ReadFile("../../../docs/guarantees.md")
	require.NoError(t, err)
	for name, expected := range map[string][]time.Duration{
		"Propagation":     {MaxDelay, FetchDelay, MaxRoundTrip, MaxPropagation},
		"Certification":   {MaxDelay, AcknowledgementDelay, MaxDelay, MaxCertification},
		"Dispersal":       {MaxRoundTrip, MaxDispersal},
		"Vote margin":     {MaxPropagation, MaxDelay, MaxDispersal, MaxDelay, VoteMargin},
		"Ordering margin": {MaxPropagation, MaxPropagation, OrderingMargin},
		"Margin":          {VoteMargin, OrderingMargin, WindowMargin},
	} {
		row := regexp.MustCompile(`(?m)^\| ` + name + ` \|.*`).Find(page)
		var documented []time.Duration
		for _, number := range regexp.MustCompile(`\d+`).FindAll(row, -1) {
			milliseconds, err := strconv.Atoi(string(number))
			require.NoError(t, err)
			documented = append(documented, time.Duration(milliseconds)*time.Millisecond)
		}
		require.Equal(t, expected, documented, name)
		var sum time.Duration
		for _, term := range documented[:len(documented)-1] {
			sum += term
		}
		require.Equal(t, documented[len(documented)-1], sum, name)
	}
}
