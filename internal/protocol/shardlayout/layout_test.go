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

func TestDuplicateHolderMovesToAShardWithoutAHolder(t *testing.T) {
	patterns := []string{"vvvvvvvvvvvvv", "vvvvvvvvvvvvvvvv", "vvvvvvvvvvrrrvvv", "rvvvvvvvvvrrrvvvv"}
	require.False(t, ListLayouts(buildEpochs(t, patterns[:2]...))[0].HasMovedShards)
	for _, epochCount := range []int{3, 4} {
		membership := buildEpochs(t, patterns[:epochCount]...)
		layout := ListLayouts(membership)[0]
		require.True(t, layout.HasMovedShards)
		require.Equal(t, 13, layout.CountShards(membership.GetVoters()))
		require.Equal(t, []int{9, 12, 11, 10}, []int{layout.GetShardIndex(9), layout.GetShardIndex(13), layout.GetShardIndex(14), layout.GetShardIndex(15)})
	}
}

func TestChangeThatCouldLoseShardsIsRefused(t *testing.T) {
	all, lostSite := ^replicaset.Set(0), replicaset.New(0, 1, 2, 3)
	swap := []string{"vvvvvvvvvvvvvllll", "rrrrvvvvvvvvvvvvv"}
	shrunkSwap := []string{"vvvvvvvvvvvvvl", "vvvvvvvvvvrrrl", "vvvvvvvrrrrrrl", "vvvvvvrrrrrrrv"}
	for name, test := range map[string]struct {
		patterns []string
		change   Change
		expected string
	}{
		"a family after another": {[]string{"vvvvvvvvvvvvv", "vvvvvvvvvvvvvvvv", "vvvvvvvvvvrrrvvv"}, Change{Verified: all}, ""},
		"a swap":                 {swap, Change{Verified: all}, ""},
		"no report":              {swap, Change{Stopped: lostSite}, "replicas [] have, and 9 are required"},
		"no spare shard":         {swap, Change{Verified: replicaset.New(4, 5, 6, 7, 8), Stopped: lostSite}, "[4 5 6 7 8] have, and 9 are required"},
		"removed holders":        {swap, Change{Verified: replicaset.New(0, 1, 2, 3, 4, 5, 6, 7)}, "[4 5 6 7] have"},
		"duplicate shards":       {[]string{"vvvvvvv", "vvvvvvvvvv", "vvvvrrrvvv"}, Change{Verified: all}, "hold 4 distinct shards"},
		"too many new voters":    {[]string{"vvvvlllllllll", "vvvvvvvvvvvvv"}, Change{Verified: all}, "4 voters stay, and 6 are required"},
		"too few voters":         {[]string{"vvvvvvvvvvvvv", "vvvvvvvvvvrrr", "vvvvvvvrrrrrr", "vvvvvrrrrrrrr"}, Change{Verified: all}, "would hold 5 distinct shards"},
		"shrunk, running":        {shrunkSwap, Change{Verified: all}, "hold 6 distinct shards"},
		"shrunk, stopped":        {shrunkSwap, Change{Verified: all, Stopped: replicaset.New(6)}, ""},
		"high rate, 11 voters":   {[]string{"vvvvvvvvvvvvv", "vvvvvvvvvvvrr"}, Change{Verified: all, HighRateHolders: all}, ""},
		"high rate, 10 voters":   {[]string{"vvvvvvvvvvvvv", "vvvvvvvvvvrrr"}, Change{Verified: all, HighRateHolders: all}, "and 11 are required"},
		"high rate of liars":     {[]string{"vvvvvvvvvvvvv", "vvvvvvvvvvrrr"}, Change{Verified: all, HighRateHolders: replicaset.New(0, 1, 2)}, ""},
		"high rate, running":     {swap, Change{Verified: all, HighRateHolders: all}, "and 12 are required"},
		"high rate, lost site":   {swap, Change{Verified: all, HighRateHolders: all, Stopped: lostSite}, ""},
	} {
		test.change.Next = buildEpochs(t, test.patterns...)
		if err := test.change.CheckLayout(ListLayouts(test.change.Next.Previous)[0]); test.expected == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expected, name)
		}
	}
}
