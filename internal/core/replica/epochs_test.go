package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/replicatest"
	"github.com/lorvane/quorate/record"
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
		require.False(t, opened.forkDetector.IsLogCurrent(), "start %d has forgotten the certified record", start)
		// A note of the dropped epoch no longer verifies.
		if start == 1 {
			opened.orderer.store.PutValue([]byte{replicastore.KeyLargestNote}, []byte("unverifiable"))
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
	require.ErrorContains(t, r.GetLogProblem(), "omits a key change")
}

func TestStoreWithAVoidEpochOpensBesideNewerEpochCertificates(t *testing.T) {
	r, committee := openReplica(t)
	certifyEpochs := func(keyNames ...string) [][]byte {
		chain, keys := r.epochs.GetChain(), slices.Clone(committee.Keys)
		for _, keyName := range keyNames {
			epochRecord, note := replicatest.CertifyReplacement(t, chain.GetMembership(), keys, simkeys.DeriveKey(keyName))
			encoded, err := json.Marshal(verify.Certificate{Version: verify.CertificateVersion, Record: epochRecord, Checkpoint: string(note)})
			require.NoError(t, err)
			chain, err = chain.Extend(chain.GetMembership().Epoch, [][]byte{encoded})
			require.NoError(t, err)
			keys[1] = simkeys.DeriveKey(keyName)
		}
		return chain.EncodedCertificates
	}
	disk, config := memstore.New(), r.executor.config
	for _, config.EpochCertificates = range [][][]byte{certifyEpochs("void"), certifyEpochs("repeated", "later")} {
		opened, err := Open(config, disk, 0)
		require.NoError(t, err)
		require.Equal(t, certifyEpochs("void"), opened.GetEpochCertificates())
	}
	config.EpochCertificates = certifyEpochs("repeated", "later")
	config.EpochCertificates[1] = []byte("{}")
	_, err := Open(config, disk, 0)
	require.ErrorContains(t, err, "certificate of epoch 2")
}

// Learners are outside the fault limit, so any number of them may lie.
func TestLearnersCountInNoThresholdOfPeers(t *testing.T) {
	r, committee := openReplica(t)
	replicas, learners := slices.Clone(r.GetMembership().Replicas), []int{replicaCount, replicaCount + 1}
	for _, index := range learners {
		verifierKey := simkeys.FormatVerifierKey(index, simkeys.DeriveKey(fmt.Sprint("learner ", index)))
		replicas = append(replicas, cluster.Replica{Index: index, Family: "e", VerifierKey: verifierKey, Role: cluster.Learner})
	}
	epochRecord, note := replicatest.CertifyEpoch(r.GetMembership(), committee.Keys[:replicaCount], &record.Epoch{Epoch: 1, Replicas: replicas})
	encoded, err := json.Marshal(verify.Certificate{Version: verify.CertificateVersion, Record: epochRecord, Checkpoint: string(note)})
	require.NoError(t, err)
	config := r.executor.config
	config.EpochCertificates = [][]byte{encoded}
	r, err = Open(config, memstore.New(), 0)
	require.NoError(t, err)

	peers := r.executor.peers
	for _, peer := range append(learners, 2) {
		peers.SetConnected(peer, true)
		peers.ReplaceStatus(0, peer, &wire.PeerStatus{})
		r.executor.Receive(0, peer, Inbound{Content: wrapHistoryReport(&wire.HistoryReport{}), ProofError: epochchain.ErrRetiredSigners})
	}
	require.NoError(t, r.GetLogProblem())
	require.Equal(t, []int{2}, peers.ListPeers(0, func(*wire.PeerStatus) bool { return true }).ListReplicas())
	require.Nil(t, peers.GetLastStatus(learners[0]))
}
