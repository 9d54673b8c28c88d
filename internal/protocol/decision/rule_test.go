package decision_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// A contest needs two replicas, so further waivers, removals or exclusions release no commit that f waivers could not.
func TestCommitLacksAtMostOneSupporterMoreThanTheFaultLimit(t *testing.T) {
	familyIndexes := []int{0, 1, 2}
	for voterCount := cluster.MinVoterCount; voterCount <= cluster.MaxReplicaCount; voterCount++ {
		// Families of one have the lowest threshold.
		familyIndexes = append(familyIndexes, len(familyIndexes))
		rule, err := decision.NewRule(familyIndexes)
		require.NoError(t, err)
		require.LessOrEqual(t, voterCount-rule.GetThreshold(), rule.GetFaultLimit()+1, "%d voters", voterCount)
	}
}

func TestThreshold(t *testing.T) {
	for expected, familyIndexes := range map[int][]int{3: {0, 1, 2, 3}, 9: {0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3}, 11: {0, 0, 0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3}} {
		rule, err := decision.NewRule(familyIndexes)
		require.NoError(t, err)
		require.Equal(t, expected, rule.GetThreshold())
	}
	_, err := decision.NewRule([]int{0, 0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3})
	require.EqualError(t, err, "the support threshold 10 exceeds the quorum 9: among 13 replicas, a family may have at most 4")
}
