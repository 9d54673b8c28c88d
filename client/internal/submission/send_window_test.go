package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSendWindowBeyondABurstHoldsOnlyRecentlyOrderedBytes(t *testing.T) {
	now, window := time.Now(), sendWindow{}
	for range 4 {
		window.recordDelivery(now, burstWindowBytes, time.Millisecond)
	}
	require.InDelta(t, 4*burstWindowBytes, window.extraBytes.getValue(now), 1)
}
