package backpressure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSharesProtectALightKeyFromAFlood(t *testing.T) {
	var shares Shares
	requireShare := func(now time.Duration, clientKey string, expectedCount int, expectsDominance bool) {
		t.Helper()
		reservedCount, isDominant := shares.GetShare(now, clientKey)
		require.Equal(t, expectedCount, reservedCount)
		require.Equal(t, expectsDominance, isDominant)
	}
	shares.RecordAdmissions(0, "flooding", 4000)
	requireShare(0, "flooding", 0, false)
	requireShare(0, "light", 1000, false)

	shares.RecordAdmissions(0, "light", 400)
	requireShare(0, "flooding", 0, true)
	requireShare(0, "light", 700, false)

	// Keys with similar rates have no reserve, so together they stay within the headroom.
	shares.RecordAdmissions(0, "light", 2000)
	requireShare(0, "flooding", 0, false)
	requireShare(0, "light", 0, false)

	shares.RecordAdmissions(time.Minute, "flooding", 4000)
	requireShare(time.Minute, "flooding", 0, false)
}
