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

func TestSendWindowKeepsAHighRateWhileOrderingIsSlow(t *testing.T) {
	const step, deliveryBytes = 100 * time.Millisecond, 50_000
	for slowLatency, expectsFullWindow := range map[time.Duration]bool{1700 * time.Millisecond: false, 3 * time.Second: true} {
		start, window, latency, wasFull := time.Now(), sendWindow{}, 300*time.Millisecond, false
		var sendTimes []time.Time
		for now := start; now.Sub(start) < time.Minute; now = now.Add(step) {
			if now.Sub(start) > 10*time.Second {
				latency = min(latency+step/5, slowLatency)
			}
			for ; len(sendTimes) > 0 && now.Sub(sendTimes[0]) >= latency; sendTimes = sendTimes[1:] {
				window.unorderedBytes -= deliveryBytes
				window.recordDelivery(now, deliveryBytes, latency)
			}
			if window.isFull(now) {
				wasFull = true
			} else {
				sendTimes, window.unorderedBytes = append(sendTimes, now), window.unorderedBytes+deliveryBytes
			}
		}
		require.Equal(t, expectsFullWindow, wasFull, slowLatency)
	}
}
