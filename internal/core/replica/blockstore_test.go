package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
)

// Of two certificates of one slot, a replay and a peer adopt the one that they read first.
func TestCertificatesAreReadInWriteOrderAcrossRestarts(t *testing.T) {
	r, _ := openReplica(t)
	var expected block.RoundCertificate
	for index := range byte(20) {
		reopened, err := openBlockStore(r.orderer.store, len(r.orderer.peers), 0)
		require.NoError(t, err)
		require.NoError(t, reopened.scanRounds(block.EpochRound{Epoch: 0, Round: 1}, func(block.RoundCertificate, []*block.Block) {}))
		expected = append(expected, &block.Acknowledgement{Round: 1, Authors: 1, Digests: []byte{31: index}, Signature: make([]byte, 64)})
		require.NoError(t, reopened.addBlocks([]block.RoundCertificate{expected[index:]}, nil))
	}
	actual, err := r.blocks.readCertificate(block.EpochRound{Epoch: 0, Round: 1})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestRestartedReplicaRequestsNoStoredRound(t *testing.T) {
	const highestRound = 100
	f := newOrderingFixture(t)
	f.completeRounds(highestRound)
	reopened, err := Open(f.orderer.config, f.disk, 0)
	require.NoError(t, err)
	runExecutor(t, reopened)
	request, expected := reopened.dag.core.BuildSyncRequest(highestRound), slices.Repeat([]uint64{uint64(peerSet)}, highestRound)
	require.Equal(t, expected, request.CertifiedAuthors)
	require.Equal(t, expected, request.HeldAuthors)
}

func TestHighestHeadersSurviveARestartAndPruning(t *testing.T) {
	f := newOrderingFixture(t)
	blocks := f.blocks
	requireSameAfterRestart := func() {
		reopened, err := openBlockStore(blocks.store, len(blocks.highest), 0)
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
				require.NoError(t, blocks.addBlocks(nil, []*block.Block{f.signBlock(round, author)}))
			}
		}
		requireSameAfterRestart()
	}
	require.Less(t, blocks.headerRows[1].Round, blocks.highest[1].Round)
	require.NoError(t, blocks.pruneRounds(block.EpochRound{Epoch: 0, Round: lastRound + 1}))
	requireSameAfterRestart()
}
