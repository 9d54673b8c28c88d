package archiver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPackWindowUsesSharedCapacityWithoutATimeout(t *testing.T) {
	const timeout = 4 * fastPackDuration
	for packCost, expectedSize := range map[time.Duration]int{100 * time.Millisecond: maxConcurrentPacks, 2 * time.Second: 4, 15 * time.Second: 1} {
		// The capacity has just fallen, so the window is at its maximum.
		window, failureCount := packWindow{size: maxConcurrentPacks, maxSize: maxConcurrentPacks}, 0
		for range 20 {
			duration := time.Duration(window.size) * packCost
			if duration > timeout {
				failureCount++
			}
			window.recordStep(window.size, min(duration, timeout), duration > timeout)
		}
		require.LessOrEqual(t, failureCount, 1)
		require.Equal(t, expectedSize, window.size)
	}
}

func TestPackWindowShrinksForCongestionButNotForAStraggler(t *testing.T) {
	window := newPackWindow(maxConcurrentPacks)
	for range 100 {
		window.recordPack(window.size, time.Second, false, false)
	}
	window.recordPack(window.size, 4*fastPackDuration, true, true)
	require.Equal(t, maxConcurrentPacks, window.size)
	for remainingCount := maxConcurrentPacks; remainingCount > 0; remainingCount-- {
		window.recordPack(maxConcurrentPacks, 4*fastPackDuration, true, remainingCount == 1)
	}
	require.Equal(t, 1, window.size)
}
