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
		reopened, err := openBlockStore(r.orderer.store, len(r.orderer.peers))
		require.NoError(t, err)
		require.NoError(t, reopened.scanRounds(epochRound{0, 1}, func(block.RoundCertificate, []*block.Block) {}))
		expected = append(expected, &block.Acknowledgement{Round: 1, Authors: 1, Digests: []byte{31: index}, Signature: make([]byte, 64)})
		require.NoError(t, reopened.addBlocks([]block.RoundCertificate{expected[index:]}, nil))
	}
	actual, err := r.blocks.readCertificate(epochRound{0, 1})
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
