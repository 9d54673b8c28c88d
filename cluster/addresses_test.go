package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

func TestClusterFileAddsOrReplacesCertifiedAddresses(t *testing.T) {
	membership := Membership{
		Replicas:   []Replica{{Address: "old:0"}, {Address: "old:1"}, {Address: "old:2"}},
		configured: Committee{Replicas: []Replica{{Address: "new:0"}}, AddedAddresses: map[int]string{1: "new:1"}},
	}
	listAll := func() [][]string {
		return [][]string{membership.ListAddresses(0), membership.ListAddresses(1), membership.ListAddresses(2)}
	}
	require.Equal(t, [][]string{{"old:0", "new:0"}, {"old:1", "new:1"}, {"old:2"}}, listAll())
	membership.IsRehearsal = true
	require.Equal(t, [][]string{{"new:0"}, {"new:1"}, {unlistedAddress}}, listAll())
}

func TestUnmarkedCopyDialsNoAddedReplicaOfTheOriginal(t *testing.T) {
	// The copy's cluster.json has a new address for replica 0, and omits replica 1, which an epoch has added.
	membership := Membership{
		Replicas:   []Replica{{Address: "original:0"}, {Address: "original:1"}},
		configured: Committee{Replicas: []Replica{{Address: "copy:0"}}},
	}
	addresses := membership.ListAddresses(1)
	knownissue.ExpectFailure(t, "copy-reaches-added-nodes.md", func(t testing.TB) { require.NotContains(t, addresses, "original:1") })
}
