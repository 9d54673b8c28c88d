package delay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepEndsWithTheDurationOrTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := time.Now()
		require.True(t, Sleep(ctx, time.Second))
		require.Equal(t, time.Second, time.Since(start))
		require.False(t, Sleep(ctx, time.Hour))
		require.Equal(t, time.Minute, time.Since(start))
		require.False(t, Sleep(ctx, 0))
	})
}

func TestGetTimeToMultipleIsPositiveAndAligned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, time.Second, GetTimeToMultiple(time.Second))
		time.Sleep(1300 * time.Millisecond)
		require.Equal(t, 700*time.Millisecond, GetTimeToMultiple(time.Second))
	})
}
