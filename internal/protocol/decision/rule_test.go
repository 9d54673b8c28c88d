package decision_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/decision"
)

func TestThreshold(t *testing.T) {
	for expected, familyIndexes := range map[int][]int{3: {0, 1, 2, 3}, 9: {0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3}, 11: {0, 0, 0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3}} {
		rule, err := decision.NewRule(familyIndexes)
		require.NoError(t, err)
		require.Equal(t, expected, rule.GetThreshold())
	}
	_, err := decision.NewRule([]int{0, 0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3})
	require.EqualError(t, err, "the support threshold 10 exceeds the quorum 9: among 13 replicas, a family may have at most 4")
}
