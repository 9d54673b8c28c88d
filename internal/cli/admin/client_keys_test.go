package admin_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

func TestRevokedClientKeyIsNeverAddedAgain(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for _, rulesVersion := range []uint32{3, 4} {
		t.Run(fmt.Sprint("rules version ", rulesVersion), func(t *testing.T) {
			f := newFixture(t, testcluster.Options{ConfigureCluster: func(config *cluster.Config) { config.RulesVersion = rulesVersion }})
			f.finishLoad()
			// An interrupted command has created the directory.
			directory := filepath.Join(t.TempDir(), "east")
			publicKey, err := deployment.CreateGateway(directory, f.Config)
			require.NoError(t, err)
			require.True(t, f.requireChanged(f.session.AddClientKey(f.ctx, "east", directory, nil)))
			require.False(t, f.requireChanged(f.session.AddClientKey(f.ctx, "east", directory, nil)))
			require.True(t, f.requireChanged(f.session.RevokeClientKey(f.ctx, "east")))
			_, err = f.session.AddClientKey(f.ctx, "east", directory, nil)
			require.ErrorContains(t, err, "was revoked")
			_, err = f.session.AddClientKey(f.ctx, "west", filepath.Join(t.TempDir(), "west"), publicKey)
			require.ErrorContains(t, err, "was revoked")
			if rulesVersion == 3 {
				require.True(t, f.requireChanged(f.session.RevokeClientKey(f.ctx, "gateway")))
				_, err = f.session.AddClientKey(f.ctx, "gateway", f.Gateway.Directory, nil)
				require.ErrorContains(t, err, "was revoked")
				return
			}

			require.False(t, f.requireChanged(f.session.RevokeClientKey(f.ctx, "east")))
			require.True(t, f.requireChanged(f.session.AddClientKey(f.ctx, "east", filepath.Join(t.TempDir(), "east"), nil)), "the name can have a new key")

			initial := f.Config.ClientKeys[0]
			require.True(t, f.requireChanged(f.session.RevokeClientKey(f.ctx, initial.Name)))
			adminConfig, err := deployment.LoadAdmin(deployment.GetAdminDirectory(f.Directory))
			require.NoError(t, err)
			adminClient, err := client.New(f.Config, adminConfig.Key, client.Options{})
			require.NoError(t, err)
			defer adminClient.Close()
			for _, revokedKey := range [][]byte{publicKey, initial.PublicKey} {
				_, err = adminClient.Administer(f.ctx, 0, record.AdminCommand{Action: record.ActionAddClientKey, Name: "west", PublicKey: revokedKey})
				require.ErrorIs(t, err, client.ErrCommandRejected)
				require.ErrorContains(t, err, "was revoked")
			}
		})
	}
}
