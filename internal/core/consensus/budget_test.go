package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/timing"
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

// Replica 0 lacks round 1, and its peers certify a full block of replica 1 in every later round.
func TestCertifiedBlocksAreBufferedDuringAFetch(t *testing.T) {
	f, large := newFixture(4, nil), make([]byte, block.MaxPayloadBytes)
	round := uint64(2)
	for ; f.offerPayload(round, 1, large); round++ {
		f.AddCertificate(0, f.signCertificate(f.dag.getRound(round).slots[1].block))
	}
	require.EqualValues(t, maxBufferedBlocks*f.config.MaxBlockCost/f.config.ComputeItemCost(large), round-2)
}

// certifyAcknowledged certifies the blocks that replica 0 acknowledges by f.now+timing.AcknowledgementDelay,
// and returns their total cost by author.
func (f *fixture) certifyAcknowledged() (costs [7]int) {
	for _, f.now = range []time.Duration{f.now, f.now + timing.AcknowledgementDelay} {
		for signed := f.NextAcknowledgement(f.now); signed != nil; signed = f.NextAcknowledgement(f.now) {
			f.AddAcknowledgement(f.now, signed)
			for author := range signed.Authors.All() {
				acknowledged := f.dag.getRound(signed.Round).slots[author]
				costs[author] += acknowledged.cost
				f.AddCertificate(f.now, f.signCertificate(acknowledged.block))
			}
		}
	}
	return costs
}

// Replica 1 sends 200 KiB without effect in every round. Replica 2 sends as much as the own budget allows.
func TestAcknowledgementsFollowTheBudgetOfEachAuthor(t *testing.T) {
	for _, hasEffect := range []bool{false, true} {
		f := newFixture(7, nil)
		var junkCost, honestCost int
		for range 25 {
			f.now += f.config.MinRoundInterval
			proposal, found := f.NextProposal(f.now, true)
			require.True(t, found)
			honest := make([]byte, proposal.Budget-f.config.ItemCost)
			for author, item := range [][]byte{honest, make([]byte, 200<<10), honest} {
				f.AddBlock(f.now, author, f.signBlock(proposal.Round, author, proposal.Parents, item))
			}
			f.addRound(proposal.Round, 0b1111000, proposal.Parents...)
			costs := f.certifyAcknowledged()
			require.Equal(t, proposal.Budget, costs[2], "round %d", proposal.Round)
			junkCost, honestCost = junkCost+costs[1], honestCost+costs[2]
			if commit, found := f.NextCommit(f.now); found && hasEffect {
				refund := f.config.RefundFactor * f.config.computePayloadCost(commit.Blocks[len(commit.Blocks)-f.dag.getRound(commit.Round).delivered.Count()].Items)
				f.AddRefunds([]int{refund, 0, refund})
			}
		}
		sustainedCost := int(float64(f.config.CostPerSecond) * f.now.Seconds())
		require.InDelta(t, sustainedCost, junkCost, float64(f.config.BurstCost*5/4))
		require.Greater(t, honestCost, sustainedCost)
		ceilingCost := int(float64(f.config.CeilingCostPerSecond) * f.now.Seconds())
		require.Equal(t, hasEffect, honestCost > ceilingCost*9/10)
		require.LessOrEqual(t, honestCost, ceilingCost+f.config.CeilingBurstCost)
	}
}

// The blocks of replica 1 descend from an empty slot, and would all be accepted when it is collected.
func TestWithheldBlocksStayWithinOneBucket(t *testing.T) {
	const others replicaset.Set = 0b1101
	f := newFixture(4, nil)
	f.addRound(1, others)
	withheldCost := 0
	for round := uint64(2); round < f.config.GarbageDepth; round++ {
		f.now += time.Second
		f.addRound(round, others, others)
		f.offerPayload(round, 1, make([]byte, 30<<10))
		withheldCost += f.certifyAcknowledged()[1]
	}
	require.Greater(t, withheldCost, f.config.BurstCost)
	require.LessOrEqual(t, withheldCost, f.config.BurstCost*5/4)
}

// Replica 0 has restarted, and knows nothing of the refunds that cover the block of replica 1.
func TestIncompleteRoundOutlastsAnyDeficit(t *testing.T) {
	f := newFixture(4, nil)
	f.addRound(1, 0b0101)
	f.AddBlock(0, 1, f.signBlock(1, 1, nil, make([]byte, block.MaxPayloadBytes)))
	require.Zero(t, f.certifyAcknowledged()[1])
	for f.certifyAcknowledged()[1] == 0 && f.now < time.Minute {
		f.now = min(f.GetDeadline(f.now), time.Minute)
	}
	require.InDelta(t, 2.745, (f.now - timing.AcknowledgementDelay).Seconds(), 0.01)
}

// Replica 1 has unlimited refunds, and sends 400 KiB in every round.
func TestRefundsDoNotRaiseABudgetAboveTheCeiling(t *testing.T) {
	const others replicaset.Set = 0b1101
	f := newFixture(4, nil)
	f.addRound(1, others)
	acknowledgedCost := 0
	for round := uint64(2); round <= 51; round++ {
		f.now += f.config.MinRoundInterval
		f.addRound(round, others, others)
		f.takeCommits()
		f.AddRefunds([]int{0, 1 << 30})
		f.AddBlock(f.now, 1, f.signBlock(round, 1, []replicaset.Set{others}, make([]byte, 400<<10)))
		acknowledgedCost += f.certifyAcknowledged()[1]
	}
	require.InDelta(t, float64(f.config.CeilingCostPerSecond)*f.now.Seconds(), acknowledgedCost, float64(f.config.CeilingBurstCost*5/4))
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
	blockedRound, _ := f.FindBlockedRound(timing.FetchDelay, 1)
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

// Replica 3 omits the slot of replica 2, which therefore commits only with the support of the excluded replica 1.
func TestBlockReferencesAnExcludedAuthorThatACommitDependsOn(t *testing.T) {
	f := newFixture(4, nil)
	f.addRound(1, f.all)
	f.addRound(2, 0b0111, f.all)
	f.addRound(2, 0b1000, 0b1011)
	f.SetExcluded(1, true)
	require.Len(t, f.takeCommits(), 1)
	proposal, _ := f.NextProposal(time.Second, true)
	require.Equal(t, f.all, proposal.Parents[0])
}
