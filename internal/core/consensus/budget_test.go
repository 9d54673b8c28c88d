package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (f *fixture) offerPayload(round uint64, author int, items ...[]byte) (isHeld bool) {
	b := f.signBlock(round, author, []replicaset.Set{f.all}, items...)
	f.AddBlock(0, author, b)
	return f.isHeld(b)
}

func TestUnacceptedBlocksAreBoundedForEachAuthor(t *testing.T) {
	f, large := newFixture(4, nil), make([]byte, block.MaxPayloadBytes)
	require.False(t, f.offerPayload(2, 1, make([]byte, f.config.MaxBlockCost)))
	round := uint64(2)
	for f.offerPayload(round, 1, large) {
		round++
	}
	require.EqualValues(t, maxUnacceptedBlocks*f.config.MaxBlockCost/f.config.ComputeItemCost(large), round-2)
	require.True(t, f.offerPayload(round, 2, large))
}

// Replica 1 sends a full block in every round. Replica 2 sends as much as the own budget allows.
func TestAcknowledgementsFollowTheBudgetOfEachAuthor(t *testing.T) {
	f := newFixture(7, nil)
	acknowledgedCosts := make([]int, 7)
	for range 25 {
		f.now += f.config.MinLeaderTimeout
		proposal, found := f.NextProposal(f.now, true)
		require.True(t, found)
		honest := make([]byte, proposal.Budget-f.config.ItemCost)
		for author, item := range [][]byte{honest, make([]byte, block.MaxPayloadBytes), honest} {
			f.AddBlock(f.now, author, f.signBlock(proposal.Round, author, proposal.Parents, item))
		}
		f.addRound(proposal.Round, 0b1111000, proposal.Parents...)
		for _, f.now = range []time.Duration{f.now, f.now + acknowledgementDelay} {
			for signed := f.NextAcknowledgement(f.now); signed != nil; signed = f.NextAcknowledgement(f.now) {
				f.AddAcknowledgement(f.now, signed)
				for author := range signed.Authors.All() {
					acknowledgedCosts[author] += f.dag.getRound(signed.Round).slots[author].cost
					f.AddCertificate(f.now, f.signCertificate(f.dag.getRound(signed.Round).slots[author].block))
				}
			}
		}
		state := f.dag.getRound(proposal.Round)
		require.True(t, state.acknowledged[0].Contains(2), "round %d", proposal.Round)
		f.takeCommits()
	}
	sustainedCost := float64(f.config.CostPerSecond) * f.now.Seconds()
	require.InDelta(t, sustainedCost, acknowledgedCosts[1], float64(2*f.config.MaxBlockCost))
	require.Greater(t, float64(acknowledgedCosts[2]), 0.9*sustainedCost)
}

func TestSignatureChecksCountAgainstTheBudget(t *testing.T) {
	config := NewConfig(4, 0)
	for item, expectedCost := range map[*wire.Item]int{
		{Kind: &wire.Item_Vote{Vote: &wire.Vote{}}}:                          0,
		{Kind: &wire.Item_Submissions{Submissions: &wire.SubmissionBatch{}}}: config.SignatureCost,
		{Kind: &wire.Item_Accusation{}}:                                      config.DocumentCost,
		{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{}}}:          config.DocumentCost,
	} {
		require.Equal(t, expectedCost, config.ComputeItemCost(wire.Encode(item))-item.SizeVT()-config.ItemCost, "%T", item.Kind)
	}
}

func TestExcludedReplicaCostsNothing(t *testing.T) {
	f := newFixture(4, nil)
	f.SetExcluded(1, true)
	require.False(t, f.offerPayload(exclusionDelayRounds+1, 1, []byte{}))
	require.True(t, f.offerPayload(exclusionDelayRounds+1, 1))
	blockedRound, _ := f.FindBlockedRound(SyncDelay, 1)
	require.Zero(t, blockedRound)

	f.NextProposal(0, false)
	f.addRound(1, 0b1101)
	f.addCertified(f.signBlock(1, 1, nil, []byte("work"), []byte("report")))
	f.NextProposal(0, false)
	require.Equal(t, f.config.HeartbeatInterval, f.GetDeadline(0))
	proposal, _ := f.NextProposal(f.config.HeartbeatInterval, false)
	require.Equal(t, []replicaset.Set{0b1101}, proposal.Parents)
}

// Replica 1 acknowledges 20 versions of its block in each round.
func TestStateDoesNotGrowWithHistory(t *testing.T) {
	f := newFixture(4, nil)
	f.addRound(1, f.all)
	for round := uint64(2); round <= 4*f.config.GarbageDepth; round++ {
		for version := range byte(20) {
			f.AddAcknowledgement(0, f.signAcknowledgement(1, f.signBlock(round, 1, nil, []byte{version})))
		}
		f.addRound(round, 0b0111, f.all)
		f.addCertified(f.signBlock(round, 3, []replicaset.Set{f.all}, []byte("payload")))
		f.takeCommits()
	}
	require.Len(t, f.dag.rounds, int(f.config.GarbageDepth)+1)
	for _, state := range f.dag.rounds[:f.config.GarbageDepth] {
		require.Len(t, state.acknowledgements, 1)
		require.Empty(t, state.slots[3].block.Encoded, "a delivered block keeps no payload")
	}
}
