package admin_test

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestRevokedClientKeyOfAnEarlierGenerationIsNotAddedAgain(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ConfigureCluster: func(config *cluster.Config) { config.RulesVersion = 3 }})
	adminDirectory, directory := deployment.GetAdminDirectory(c.Directory), filepath.Join(t.TempDir(), "east")
	runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
		_, err := session.AddClientKey(ctx, "lost", filepath.Join(t.TempDir(), "lost"), nil)
		require.NoError(t, err)
	})
	c.StopGateway()
	restartCommitteeWithEmptyDisks(c, 0)
	require.Len(t, acceptLoss(t, adminDirectory), 1)

	// As after a loss that keeps both commands, directory is of generation 0 and the log of generation 1 has the revocation.
	publicKey, err := deployment.CreateGateway(directory, c.Config)
	require.NoError(t, err)
	require.NoError(t, deployment.MarkKeyAdded(directory, []uint32{0}))
	runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
		_, err := session.AddClientKey(ctx, "east", filepath.Join(t.TempDir(), "keyless"), publicKey)
		require.NoError(t, err)
		_, err = session.RevokeClientKey(ctx, "east")
		require.NoError(t, err)
		_, err = session.AddClientKey(ctx, "east", directory, nil)
		knownissue.ExpectFailure(t, "bug-revoked-key-added-after-a-loss.md", func(t testing.TB) { require.ErrorContains(t, err, "was revoked") })
	})
}
