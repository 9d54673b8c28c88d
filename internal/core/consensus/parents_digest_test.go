package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// signReportRound returns one block of each replica for round. Each states the parents digest of the fixture's DAG,
// and side makes it differ from the blocks of another side.
func (f *fixture) signReportRound(round uint64, side string) (blocks []*block.Block) {
	var parents []replicaset.Set
	if round > 1 {
		parents = []replicaset.Set{f.all}
	}
	report := wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: &wire.Report{SoftwareVersion: side}}})
	for author := range f.all.All() {
		blocks = append(blocks, f.signBlock(round, author, parents, block.AppendParentsDigest(report, f.dag.computeParentsDigest(round, parents))))
	}
	return blocks
}

// buildSide returns a fixture with roundCount rounds, and their blocks by round.
func buildSide(replicaCount int, side string, roundCount uint64) (*fixture, map[uint64][]*block.Block) {
	f, rounds := newFixture(replicaCount, nil), map[uint64][]*block.Block{}
	for round := uint64(1); round <= roundCount; round++ {
		rounds[round] = f.signReportRound(round, side)
		f.addCertified(rounds[round]...)
	}
	return f, rounds
}

func TestRoundsOfAnotherSideOfAForkAreNotCommitted(t *testing.T) {
	for _, replicaCount := range []int{4, 13} {
		kept, keptRounds := buildSide(replicaCount, "kept", 5)
		_, otherRounds := buildSide(replicaCount, "other", 12)
		require.Len(t, kept.takeCommits(), 4)
		fromSnapshot, continued := newFixture(replicaCount, kept.GetPosition()), newFixture(replicaCount, kept.GetPosition())
		for _, f := range []*fixture{kept, fromSnapshot} {
			for round := uint64(1); round <= 12; round++ {
				f.addCertified(otherRounds[round]...)
			}
			require.Empty(t, f.takeCommits())
		}

		continued.addCertified(keptRounds[5]...)
		continued.addCertified(continued.signReportRound(6, "kept")...)
		require.Len(t, continued.takeCommits(), 1)
	}
}

func TestFalseParentsDigestsOfByzantineAuthorsChangeNoAcceptance(t *testing.T) {
	f, _ := buildSide(13, "kept", 2)
	other, _ := buildSide(13, "other", 2)
	faultLimit := f.membership.GetFaultLimit()
	f.addCertified(append(other.signReportRound(3, "kept")[:faultLimit], f.signReportRound(3, "kept")[faultLimit:]...)...)
	require.Equal(t, f.all, f.GetAcceptedAuthors(3))
}

func TestPositionWithoutDigestsAcceptsTheFollowingRounds(t *testing.T) {
	kept, rounds := buildSide(4, "kept", 5)
	kept.takeCommits()
	position := kept.GetPosition()
	position.CommittedDigests = nil
	f := newFixture(4, position)
	require.Zero(t, f.dag.computeParentsDigest(5, []replicaset.Set{f.all}))
	f.addCertified(rounds[5]...)
	require.Equal(t, f.all, f.GetAcceptedAuthors(5))
}

func BenchmarkParentsDigestCheck(b *testing.B) {
	f, rounds := buildSide(13, "kept", 2)
	for b.Loop() {
		if !f.admitParentsDigest(f.dag.getRound(2), rounds[2][0]) {
			b.Fatal("the block is refused")
		}
	}
}
