package retrieval

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/congestion"
)

func TestSlowDownloadDelaysTheNextOneButAPauseOfTheProcessDoesNot(t *testing.T) {
	for duration, expectedDelay := range map[time.Duration]time.Duration{
		congestion.TransferTimeTarget: 0,
		Timeout:                       DownloadPauseFactor * (Timeout - congestion.TransferTimeTarget),
		30 * time.Second:              0,
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter := newDownloadLimiter()
			finishDownload, err := limiter.startDownload(t.Context())
			require.NoError(t, err)
			time.Sleep(duration)
			finishDownload()
			endTime := time.Now()
			_, err = limiter.startDownload(t.Context())
			require.NoError(t, err)
			require.Equal(t, expectedDelay, time.Since(endTime), "after a download of %v", duration)
		})
	}
}
