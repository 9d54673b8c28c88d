package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/consensus"
)

func TestMaxSilentRoundsEqualsTheGarbageDepth(t *testing.T) {
	require.EqualValues(t, maxSilentRounds, consensus.NewConfig(13, 0).GarbageDepth)
}
