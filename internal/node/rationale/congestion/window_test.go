package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestionWindowFollowsBandwidth(t *testing.T) {
	const maxBytes = 4 << 20
	window := NewWindow(maxBytes)
	transferRepeatedly := func(bytesPerSecond int) (lastDuration time.Duration) {
		for range 12 {
			lastDuration = 80*time.Millisecond + time.Duration(window.ByteLimit)*time.Second/time.Duration(bytesPerSecond)
			window.RecordTransfer(window.ByteLimit, lastDuration)
		}
		return lastDuration
	}
	transferRepeatedly(100 << 20)
	require.Equal(t, maxBytes, window.ByteLimit)
	require.Less(t, transferRepeatedly(100<<10), 2*TransferTimeTarget)
}
