package rules

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotsAreSpacedByLoad(t *testing.T) {
	limits := &GetDefinition(InitialVersion).Ledger
	require.EqualValues(t, 1_600_000, limits.ComputeReplayLimit(20_000, 12_000), "3,000 claims a second must keep restarts short")
	require.EqualValues(t, 8_000_000, limits.ComputeReplayLimit(35_000, 24_000))
	require.EqualValues(t, 16_000_000, limits.ComputeReplayLimit(limits.MaxOpenTallies, 24_000))
}
