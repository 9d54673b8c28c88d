package replicaset

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSetHoldsEveryReplicaIndex(t *testing.T) {
	const highestIndex = 64 - 1
	set := Set(0).With(highestIndex).With(3)
	set.Add(0)
	set.SetMember(5, true)
	set.SetMember(3, false)
	set.Remove(7)
	require.Equal(t, []int{0, 5, highestIndex}, slices.Collect(set.All()))
	require.Equal(t, 3, set.Count())
	require.True(t, set.Contains(highestIndex))
	require.False(t, set.Contains(3))
}
