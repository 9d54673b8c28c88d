package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

func TestOnlyAPrefixOfTheNodesLogReleasesPayments(t *testing.T) {
	target := WatchTarget{CertifiedSize: 10, ComputeRoot: func(size uint64) ([32]byte, error) { return [32]byte{byte(size)}, nil }}
	var current reading
	require.NoError(t, current.raiseSize(target, checkpoint.Checkpoint{Size: 5, Root: [32]byte{5}}))
	require.ErrorContains(t, current.raiseSize(target, checkpoint.Checkpoint{Size: 8, Root: [32]byte{1}}), "fork")
	require.NoError(t, current.raiseSize(target, checkpoint.Checkpoint{Size: 20, Root: [32]byte{1}}))
	require.EqualValues(t, 5, current.size)
}
