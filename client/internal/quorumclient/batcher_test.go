package quorumclient

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func getMinLookupInterval() time.Duration { return minLookupInterval }

func TestSteadyArrivalsFormFewBatchesWithinTheGrowthDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batchCount, itemCount atomic.Int64
		batches := newBatcher(getMinLookupInterval, maxLookupCount, func(arrivalTimes []time.Time) {
			batchCount.Add(1)
			itemCount.Add(int64(len(arrivalTimes)))
			if delay := time.Since(arrivalTimes[0]); delay > maxGrowthDuration {
				t.Errorf("an item has waited for %v", delay)
			}
		})
		for range 1200 {
			batches.addItem(time.Now())
			time.Sleep(701 * time.Microsecond)
		}
		time.Sleep(time.Second)
		require.EqualValues(t, 1200, itemCount.Load())
		require.Less(t, batchCount.Load(), int64(80))
	})
}

func TestCallersThatAwaitTheirRepliesLoseOneIntervalAtMost(t *testing.T) {
	for callerCount, expectedIntervalCount := range map[int]time.Duration{1: 1, 8: 2} {
		synctest.Test(t, func(t *testing.T) {
			replies := make(chan struct{}, callerCount)
			batches := newBatcher(getMinLookupInterval, maxLookupCount, func(items []int) {
				for range items {
					replies <- struct{}{}
				}
			})
			const roundCount = 100
			startTime := time.Now()
			for range roundCount {
				for caller := range callerCount {
					batches.addItem(caller)
				}
				for range callerCount {
					<-replies
				}
			}
			require.LessOrEqual(t, time.Since(startTime), roundCount*expectedIntervalCount*minLookupInterval)
			time.Sleep(time.Second)
		})
	}
}
