package replicaset

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMembersAreRankedByCostAndThenInRotation(t *testing.T) {
	members := Set(1<<0 | 1<<2 | 1<<3 | 1<<5 | 1<<63)
	getCost := func(replica int) time.Duration { return map[int]time.Duration{3: time.Second}[replica] }
	for previous, expected := range map[int][]int{-1: {0, 2, 5, 63, 3}, 2: {5, 63, 0, 2, 3}, 63: {0, 2, 5, 63, 3}} {
		require.Equal(t, expected, members.RankMembers(previous, getCost), "after replica %d", previous)
	}
}
