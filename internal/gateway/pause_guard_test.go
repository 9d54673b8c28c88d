package gateway

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

func TestPauseRefusesOnlySubmissionsOfUnknownOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var guard pauseGuard
		claimIDs := []string{"A", "A~1", "A~2", "B", "B~1", "B~1"}
		submitAfter := func(pause time.Duration) []error {
			guard.detectPause()
			time.Sleep(pause)
			results := make([]error, len(claimIDs))
			var requests sync.WaitGroup
			for index, claimID := range claimIDs {
				requests.Go(func() { results[index] = guard.checkOrder(&claim.Claim{Terms: claim.Terms{ID: claimID}}) })
				time.Sleep(pauseCheckInterval)
			}
			for range maxBacklogDuration / pauseCheckInterval {
				guard.detectPause()
				time.Sleep(pauseCheckInterval)
			}
			requests.Wait()
			return results
		}
		require.Equal(t, []error{nil, errOrderUnknown, errOrderUnknown, nil, nil, nil}, submitAfter(time.Minute))
		require.Equal(t, make([]error, len(claimIDs)), submitAfter(minPauseDuration-time.Millisecond))
		require.Empty(t, guard.groups)
	})
}
