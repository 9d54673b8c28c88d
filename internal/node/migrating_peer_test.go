package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMigrationPollsAreRateLimited(t *testing.T) {
	polls, start := &pollLimiter{}, time.Now()
	for range 4 {
		require.NoError(t, polls.waitForTurn(t.Context(), 1))
	}
	require.Greater(t, time.Since(start), 2*time.Second/migrationPollsPerSecond)
}
