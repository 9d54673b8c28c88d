package quorumclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogPageLimitRecoversAfterSlowReads(t *testing.T) {
	var limit logPageLimit
	limit.limit.Store(MaxLogReadCount)
	for _, expected := range []int{512, 128, minLogPageLimit, minLogPageLimit} {
		limit.observeRead(limit.getLimit(), 8*time.Second, ErrUnavailable)
		require.Equal(t, expected, limit.getLimit())
	}
	for _, expected := range []int{128, 256, 512, 1024, MaxLogReadCount, MaxLogReadCount} {
		limit.observeRead(limit.getLimit(), time.Millisecond, nil)
		require.Equal(t, expected, limit.getLimit())
	}
}

func TestLogPageLimitRecoversOnALongRoundTrip(t *testing.T) {
	var limit logPageLimit
	limit.limit.Store(minLogPageLimit)
	for range 32 {
		limit.observeRead(limit.getLimit(), 2*time.Second, nil)
	}
	require.Equal(t, MaxLogReadCount, limit.getLimit())
}
