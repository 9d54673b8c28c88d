package stallguard

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGuardStartsNoCallWhileOneIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var guard Guard
		released, callCount := make(chan struct{}), 0
		runCall := func() (int, error) {
			return RunWithTimeout(&guard, time.Second, func() (int, error) {
				<-released
				callCount++
				return callCount, io.EOF
			})
		}
		start := time.Now()
		for range 2 {
			_, err := runCall()
			require.ErrorIs(t, err, ErrStalled)
			require.Equal(t, time.Second, time.Since(start))
		}
		close(released)
		synctest.Wait()
		result, err := runCall()
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, 2, result)
	})
}
