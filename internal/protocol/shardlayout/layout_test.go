package shardlayout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

// buildEpochs returns the last of the epochs of patterns, whose letters v, l and r are voters, learners and removed replicas.
func buildEpochs(t *testing.T, patterns ...string) (membership *cluster.Membership) {
	for _, pattern := range patterns {
		replicas := simkeys.NewCommittee("test", len(pattern)).Membership.Replicas
		for index, letter := range pattern {
			replicas[index].Role = map[rune]cluster.Role{'v': cluster.Voter, 'l': cluster.Learner, 'r': cluster.Removed}[letter]
		}
		var err error
		if membership == nil {
			membership, err = cluster.NewMembership("test", 0, replicas)
		} else {
			membership, err = membership.WithReplicas(replicas)
		}
		require.NoError(t, err)
	}
	return membership
}

func TestSuccessorTakesOverTheShardOfARemovedVoter(t *testing.T) {
	layouts := ListLayouts(buildEpochs(t, "vvvv", "vvvvll", "vvrvvl", "vvrvvv"))
	require.Equal(t, []uint32{0, 2, 3}, []uint32{layouts[0].Epoch, layouts[1].Epoch, layouts[2].Epoch})
	require.Equal(t, []int{2, 3, 0, 4}, []int{layouts[0].GetShardIndex(4), layouts[1].GetShardIndex(4), layouts[0].GetShardIndex(5), layouts[2].GetShardIndex(5)})
}

func TestChangeThatCouldLoseShardsIsRefused(t *testing.T) {
	all := ^replicaset.Set(0)
	for _, test := range []struct {
		patterns []string
		complete replicaset.Set
		expected string
	}{
		{[]string{"vvvvvvvvvvvvv", "vvvvvvvvvvvvvvvv", "vvvvvvvvvvrrrvvv"}, all, ""},
		{[]string{"vvvvvvvvvvvvvllll", "rrrrvvvvvvvvvvvvv"}, replicaset.New(4, 5, 6, 7, 8), ""},
		{[]string{"vvvvvvvvvvvvvllll", "rrrrvvvvvvvvvvvvv"}, replicaset.New(0, 1, 2, 3, 4, 5, 6, 7), "[4 5 6 7] have verified"},
		{[]string{"vvvvvvv", "vvvvvvvvvv", "vvvvrrrvvv"}, all, "would hold 4 distinct shards"},
		{[]string{"vvvvlllllllll", "vvvvvvvvvvvvv"}, replicaset.New(0, 1, 2, 3), "and 5 are required"},
	} {
		next := buildEpochs(t, test.patterns...)
		if err := ListLayouts(next)[0].CheckChange(next, test.complete); test.expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expected)
		}
	}
}
