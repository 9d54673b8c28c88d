package consensus

import (
	"testing"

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

func TestBudgetBoundsEachAuthorSeparately(t *testing.T) {
	f, large := newFixture(4, nil), make([]byte, block.MaxPayloadBytes)
	first := f.config.WindowRounds
	require.True(t, f.offerPayload(first+3, 1, large))
	require.False(t, f.offerPayload(first, 1, large))
	require.True(t, f.offerPayload(first, 2, large), "another author")
	require.True(t, f.offerPayload(2*first, 1, large), "the next window")

	require.True(t, f.offerPayload(first+1, 1, make([]byte, f.computeBudget(1, first+1)-f.config.ItemCost)))
	require.False(t, f.offerPayload(first+2, 1, make([]byte, f.config.BlockAllowance)))
	require.True(t, f.offerPayload(first+2, 1, make([]byte, f.config.BlockAllowance-f.config.ItemCost)))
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
	require.False(t, f.offerPayload(f.config.WindowRounds+1, 1, []byte{}))
	require.True(t, f.offerPayload(f.config.WindowRounds+1, 1))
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
