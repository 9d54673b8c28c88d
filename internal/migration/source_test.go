package migration

import (
	"crypto/ed25519"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestRestoredBackupsMigrateDespiteAnEpochAfterTheFirstMigration(t *testing.T) {
	sources := openSources(t)
	membership := sources[0].getMembership()
	encoded := record.Encode(record.Entry{Kind: record.KindEpoch, Epoch: &record.Epoch{Epoch: membership.Epoch + 1, Admins: &membership.Admins}})
	signed := checkpoint.Checkpoint{
		Origin: membership.Origin, Epoch: membership.Epoch, CommitIndex: firstCommitIndex + 1, Size: 1, Root: [32]byte(rfc6962.DefaultHasher.HashLeaf(encoded)),
	}
	signatures := map[int][]byte{}
	for index, old := range sources {
		signatures[index] = ed25519.Sign(old.config.Key, signed.FormatText())
	}
	certificate, err := json.Marshal(verify.Certificate{
		Version: verify.CertificateVersion, Record: encoded, Checkpoint: string(checkpoint.Assemble(signed, membership, signatures)),
	})
	require.NoError(t, err)
	expected, err := checkpoint.Verify(runAgreement(t, sources...), membership)
	require.NoError(t, err)
	for index, old := range sources {
		require.NoError(t, deployment.WriteEpochs(old.config.Directory, 0, append(old.epochCertificates, certificate)))
		sources[index], err = openSource(old.config, old.store)
		require.NoError(t, err)
	}
	actual, err := checkpoint.Verify(runAgreement(t, sources...), membership)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
