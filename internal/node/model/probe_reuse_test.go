package model

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFailedProbeIsReusedOnlyWithinItsRetryDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		evidenceStartTime := time.Now().Add(-time.Minute)
		failed := startProbe(func() (probeResult, error) { return probeResult{}, assert.AnError })
		<-failed.done
		require.False(t, failed.isReusable(evidenceStartTime, 0))
		require.True(t, failed.isReusable(evidenceStartTime, fillerRetryDelay))
		time.Sleep(fillerRetryDelay)
		require.False(t, failed.isReusable(evidenceStartTime, fillerRetryDelay))
	})
}
