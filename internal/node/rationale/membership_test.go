package rationale

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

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

func TestVotersThatDuplicateShardsMoveToThoseOfRemovedVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee, replicas := startWithLearners(t, "vvvvvvvll")
		saved := committee.disperseTexts(2, 0, 1)
		committee.setRoles("vvvvvvvvv", replicas)
		committee.waitForShards(saved, rationaletest.ListRange(0, 9)...)
		// Replica 7 learns of its move at a start, and replica 8 while it runs.
		committee.stopReplicas(5, 6, 7)
		committee.setRoles("vvvvvrrvv", replicas)
		committee.startReplicas(7)
		committee.waitForShards(saved, 7, 8)
		committee.wipeReplicas(1, 2, 3, 4)
		committee.requireRetrievable(1, saved)
	})
}

func TestShardFromBeforeAMoveIsUsable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee, replicas := startWithLearners(t, "vvvvl")
		saved := committee.disperseTexts(1, 0)
		committee.setRoles("vvvvv", replicas)
		committee.waitForShards(saved, 0, 1, 4)
		// Only replica 1 has the other shard that replica 4 needs.
		committee.stopReplicas(0, 1, 2, 3)
		committee.setRoles("vvvrv", replicas)
		committee.wipeReplicas(0, 2)
		committee.startReplicas(1)
		committee.waitForShards(saved, 0, 2, 4)
	})
}

func TestPromotedVoterRebuildsTheNewestSegmentsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee, replicas := startWithLearners(t, "vvvvl")
		committee.stopReplicas(4)
		committee.replicas[4].settings.pollInterval = newDefaultSettings().pollInterval
		committee.startReplicas(4)
		time.Sleep(time.Minute)
		saved := committee.disperseTexts(1, 0, 1)
		committee.setRoles("rvvvv", replicas)
		time.Sleep(time.Second)
		require.True(t, committee.hasShards(4, saved))
	})
}

func TestErasureContinuesAfterAPromotionRaisesTheFaultLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee, replicas := startWithLearners(t, "vvvvlll")
		saved, _ := committee.storeSharedSegment(0, 1, 2, 3)
		for holder := range 4 {
			if holder == 2 {
				committee.setRoles("vvvvvvv", replicas)
			}
			require.NoError(t, committee.eraseReply(holder, saved[0]))
		}
		committee.waitForShards(saved, 4, 5, 6)
		committee.wipeReplicas(0, 1, 2, 3)
		committee.requireRetrievable(0, saved[1:])
	})
}
