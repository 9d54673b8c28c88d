package rationale

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

// setRoles starts an epoch with the role of each letter of pattern: v, l or r for a voter, a learner or a removed replica.
func (c *testCommittee) setRoles(pattern string, replicas []cluster.Replica) {
	replicas = slices.Clone(replicas)
	for index, letter := range pattern {
		replicas[index].Role = map[rune]cluster.Role{'v': cluster.Voter, 'l': cluster.Learner, 'r': cluster.Removed}[letter]
	}
	var err error
	if c.membership == nil {
		c.membership, err = cluster.NewMembership("test", 0, replicas)
	} else {
		c.membership, err = c.membership.WithReplicas(replicas)
	}
	require.NoError(c.t, err)
	for _, replica := range c.replicas {
		if replica.Service != nil {
			replica.SetMembership(c.membership)
		}
	}
}

// startWithLearners returns the replicas for setRoles.
func startWithLearners(t *testing.T, pattern string) (*testCommittee, []cluster.Replica) {
	committee := newTestCommittee(t, len(pattern))
	replicas := committee.membership.Replicas
	committee.membership = nil
	committee.setRoles(pattern, replicas)
	committee.startReplicas(rationaletest.ListRange(0, len(pattern))...)
	return committee, replicas
}

func TestRationalesOutliveAllVotersForWhichTheyWereCoded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee, replicas := startWithLearners(t, "vvvvllllllll")
		saved := committee.disperseTexts(2, 0, 1)
		for _, pattern := range []string{"vvvvvvvlllll", "rrvvvvvvvlll", "rrrrvvvvvvvl", "rrrrrrvvvvvv", "rrrrrrrvvvvv"} {
			committee.setRoles(pattern, replicas)
			committee.stopReplicas(committee.membership.GetRemoved().ListReplicas()...)
			voters := committee.membership.GetVoters().ListReplicas()
			saved = append(saved, committee.disperseTexts(2, voters[0], voters[len(voters)-1])...)
			committee.waitForShards(saved, voters...)
			committee.requireRetrievable(voters[len(voters)-1], saved)
		}
		committee.wipeReplicas(11)
		committee.waitForShards(saved, 11)
	})
}

func TestDispersalThatAwaitsRemovedVotersStartsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee, replicas := startWithLearners(t, "vvvvll")
		committee.stopReplicas(2, 3)
		saved := make(chan []savedText)
		go func() { saved <- committee.disperseTexts(1, 0) }()
		synctest.Wait()
		committee.setRoles("vvrrvv", replicas)
		committee.requireRetrievable(5, <-saved)
	})
}

func TestLearnerNeitherStoresNorReadsShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee, _ := startWithLearners(t, "vvvvl")
		saved := committee.disperseTexts(1, 0)
		_, err := committee.replicas[4].Disperse(committee.newContext(), []byte("reply"))
		require.Error(t, err)
		_, err = committee.replicas[4].Retrieve(committee.newContext(), 0, saved[0].locator)
		require.Error(t, err)
		require.Zero(t, committee.replicas[0].store.GetStoredBytes(4)+committee.replicas[4].store.SumStoredBytes())
	})
}
