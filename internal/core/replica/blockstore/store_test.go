package blockstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

const replicaCount = 4

// Of two certificates of one slot, a replay and a peer adopt the one that they read first.
func TestCertificatesAreReadInWriteOrderAcrossRestarts(t *testing.T) {
	store := memstore.New()
	var expected block.RoundCertificate
	for index := range byte(20) {
		reopened, err := Open(store, replicaCount, 0)
		require.NoError(t, err)
		require.NoError(t, reopened.ScanRounds(block.EpochRound{Epoch: 0, Round: 1}, func(block.RoundCertificate, []*block.Block) {}))
		expected = append(expected, &block.Acknowledgement{Round: 1, Authors: 1, Digests: []byte{31: index}, Signature: make([]byte, 64)})
		require.NoError(t, reopened.AddBlocks([]block.RoundCertificate{expected[index:]}, nil))
	}
	reopened, err := Open(store, replicaCount, 0)
	require.NoError(t, err)
	actual, err := reopened.ReadCertificate(block.EpochRound{Epoch: 0, Round: 1})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestHighestHeadersSurviveARestartAndPruning(t *testing.T) {
	committee := simkeys.NewCommittee("test", replicaCount)
	blocks, err := Open(memstore.New(), replicaCount, 0)
	require.NoError(t, err)
	requireSameAfterRestart := func() {
		reopened, err := Open(blocks.store, len(blocks.highest), 0)
		require.NoError(t, err)
		for author, header := range blocks.highest {
			require.True(t, header.EqualVT(reopened.highest[author]), "author %d, round %d", author, header.GetRound())
		}
	}
	const lastRound = 3*maxHeaderLag + 5
	for round := uint64(1); round <= lastRound; round++ {
		// Author a proposes in every (a+1)th round.
		for author := range replicaCount {
			if round%uint64(author+1) == 0 {
				draft := block.Draft{Round: round, Author: author, Parents: []replicaset.Set{0b1110}[:min(round-1, 1)]}
				require.NoError(t, blocks.AddBlocks(nil, []*block.Block{block.Sign(draft, committee.Membership, committee.Keys[author])}))
			}
		}
		requireSameAfterRestart()
	}
	require.Less(t, blocks.headerRows[1].Round, blocks.highest[1].Round)
	require.NoError(t, blocks.PruneRounds(block.EpochRound{Epoch: 0, Round: lastRound + 1}))
	requireSameAfterRestart()
}
