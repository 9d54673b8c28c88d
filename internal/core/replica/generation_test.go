package replica

import (
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/replicatest"
	"github.com/lorvane/quorate/verify"
)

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
