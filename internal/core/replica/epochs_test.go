package replica

import (
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/replicatest"
	"github.com/lorvane/quorate/verify"
)

func buildConfigWithEpoch(t *testing.T) Config {
	r, committee := openReplica(t)
	epochRecord, note := replicatest.CertifyReplacement(t, r.GetMembership(), committee.Keys, simkeys.DeriveKey("new"))
	encoded, err := json.Marshal(verify.Certificate{Version: verify.CertificateVersion, Record: epochRecord, Checkpoint: string(note)})
	require.NoError(t, err)
	config := r.executor.config
	config.EpochCertificates = [][]byte{encoded}
	return config
}

func TestUnexecutedEpochsAreDroppedDurablyOnRequest(t *testing.T) {
	disk, config := memstore.New(), buildConfigWithEpoch(t)
	for start, expectedCount := range []int{1, 1, 0, 0} {
		config.DropsUnexecutedEpochs = start == 2
		opened, err := Open(config, disk, 0)
		require.NoError(t, err)
		require.Len(t, opened.GetEpochCertificates(), expectedCount, "start %d", start)
		require.False(t, opened.forkDetector.isLogCurrent(), "start %d has forgotten the certified record", start)
		// A note of the dropped epoch no longer verifies.
		if start == 1 {
			opened.forkDetector.putLogValue(replicastore.KeyLargestNote, []byte("unverifiable"))
		}
		config.EpochCertificates = nil
	}
}

func TestReplicaHaltsIfMoreThanFPeersOmitItsEpoch(t *testing.T) {
	r, err := Open(buildConfigWithEpoch(t), memstore.New(), 0)
	require.NoError(t, err)
	for _, peer := range []int{2, 3} {
		require.NoError(t, r.GetLogProblem())
		r.executor.Receive(0, peer, Inbound{Content: wrapHistoryReport(&wire.HistoryReport{}), ProofError: epochchain.ErrRetiredSigners})
	}
	require.ErrorIs(t, r.GetLogProblem(), errEpochOmitted)
}
