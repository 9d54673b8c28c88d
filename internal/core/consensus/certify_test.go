package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// addFirstBlocks adds an uncertified block of round 1 from each of the first authorCount replicas.
func (f *fixture) addFirstBlocks(authorCount int) (blocks []*block.Block) {
	for author := range authorCount {
		blocks = append(blocks, f.signBlock(1, author, nil))
		f.AddBlock(f.now, author, blocks[author])
	}
	return blocks
}

func TestRoundCostsOneQuorumOfSignatureChecks(t *testing.T) {
	f := newFixture(13, nil)
	blocks := f.addFirstBlocks(13)
	verificationCount = 0
	for signer := 1; signer < 13; signer++ {
		for range 3 {
			f.AddAcknowledgement(0, f.signAcknowledgement(signer, blocks...))
		}
		require.Equal(t, signer >= 9, f.GetAcceptedAuthors(1) == f.all, "after signer %d", signer)
	}
	require.Equal(t, 9, verificationCount)
}

func TestForgedAcknowledgementCertifiesNothing(t *testing.T) {
	f := newFixture(7, nil)
	b := f.addFirstBlocks(2)[1]
	certificate := f.signCertificate(b)
	require.True(t, f.AddCertificate(0, append(certificate[1:], certificate[1])), "a repeated signer")
	certificate[0].Signature[0] ^= 1
	require.False(t, f.AddCertificate(0, certificate))
	for _, acknowledgement := range certificate {
		f.AddAcknowledgement(0, acknowledgement)
	}
	require.Zero(t, f.GetAcceptedAuthors(1))

	f.AddAcknowledgement(0, f.signAcknowledgement(1, b))
	require.True(t, f.GetAcceptedAuthors(1).Contains(1))
	require.NotContains(t, f.TakeEffects().Certificates[0], certificate[0], "a peer would reject the stored certificate")
}

func TestAcknowledgementFollowsAQuorumOfAuthorsAndItsWrites(t *testing.T) {
	f := newFixture(4, nil)
	f.addFirstBlocks(2)
	require.Nil(t, f.NextAcknowledgement(0))
	require.Len(t, f.TakeEffects().Blocks, 1, "only the own block is stored")
	blocks := f.addFirstBlocks(3)
	require.Equal(t, f.signAcknowledgement(0, blocks...).Digests, f.NextAcknowledgement(0).Digests)
	require.Equal(t, blocks[1:], f.TakeEffects().Blocks)

	f.RestrictSigning(0, 2)
	require.Nil(t, f.NextAcknowledgement(0))
}

func TestSecondBlockOfASlotIsNeverAcknowledged(t *testing.T) {
	f := newFixture(4, nil)
	first, second := f.addFirstBlocks(4)[1], f.signBlock(1, 1, nil, []byte("other"))
	require.True(t, f.NextAcknowledgement(0).CoversBlock(first.Reference))

	restarted := newFixture(4, nil)
	restarted.RestoreRound(0, nil, f.TakeEffects().Blocks)
	restarted.AddBlock(0, 1, second)
	require.True(t, restarted.NextAcknowledgement(0).CoversBlock(first.Reference))
	require.Equal(t, []Conflict{{first.Header, second.Header}}, restarted.TakeEffects().Conflicts)
}

// Replica 1 sends one block and acknowledgement to replica 0, and another to the rest.
func TestCertificateReplacesTheHeldBlockAndRevealsTheEquivocation(t *testing.T) {
	f := newFixture(4, nil)
	held, certified := f.addFirstBlocks(2)[1], f.signBlock(1, 1, nil, []byte("other"))
	f.AddAcknowledgement(0, f.signAcknowledgement(1, held))
	f.AddAcknowledgement(0, f.signAcknowledgement(2, certified))
	require.Equal(t, []Mismatch{{2, held.Header}}, f.TakeEffects().Mismatches)
	f.CompareHeader(held.Header)
	f.CompareHeader(certified.Header)
	require.Equal(t, []Conflict{{held.Header, certified.Header}}, f.TakeEffects().Conflicts)

	require.True(t, f.AddCertificate(0, f.signCertificate(certified)))
	f.AddBlock(0, 1, held)
	require.Zero(t, f.GetAcceptedAuthors(1))
	f.AddBlock(0, 2, certified)
	require.True(t, f.isHeld(certified) && f.GetAcceptedAuthors(1).Contains(1))
}

func TestUnsolicitedBlocksAreDropped(t *testing.T) {
	f := newFixture(4, &wire.ConsensusPosition{GenesisRound: 100})
	parents := []replicaset.Set{f.all}
	for name, b := range map[string]*block.Block{
		"relayed without a certificate": f.signBlock(101, 2, nil),
		"before the genesis":            f.signBlock(100, 1, parents),
		"without parents":               f.signBlock(102, 1, nil),
		"too far ahead":                 f.signBlock(101+maxRoundsAhead, 1, parents),
	} {
		f.AddBlock(0, 1, b)
		require.False(t, f.isHeld(b), name)
	}
	proposal, _ := f.NextProposal(0, false)
	require.EqualValues(t, 101, proposal.Round)
	f.addRound(101, f.all, proposal.Parents...)
	f.addRound(102, f.all, f.all)
	require.Len(t, f.takeCommits(), 1)
}

// After a fork, a slot has two certified blocks. The acknowledgements that certify two other slots add up to a
// certificate of the first block, which no single message holds.
func TestReplayCertifiesTheSameBlockOfAForkedSlot(t *testing.T) {
	f := newFixture(4, nil)
	first, second := f.signBlock(1, 1, nil), f.signBlock(1, 1, nil, []byte("other"))
	others := []*block.Block{f.signBlock(1, 2, nil), f.signBlock(1, 3, nil)}
	f.AddCertificate(0, block.RoundCertificate{f.signAcknowledgement(1, first, others[0]), f.signAcknowledgement(2, first, others[0]), f.signAcknowledgement(3, others[0])})
	f.AddCertificate(0, block.RoundCertificate{f.signAcknowledgement(1, others[1]), f.signAcknowledgement(2, others[1]), f.signAcknowledgement(3, first, others[1])})
	f.addCertified(second)
	f.AddBlock(0, 1, first)

	restarted := newFixture(4, nil)
	restarted.RestoreRound(0, slices.Concat(f.TakeEffects().Certificates...), []*block.Block{first, second})
	require.True(t, restarted.isHeld(first))
	require.True(t, f.isHeld(first))
}
