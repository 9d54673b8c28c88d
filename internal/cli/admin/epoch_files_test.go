package admin_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestFailedWriteOfEpochCertificatesIsRetried(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	directories := []string{t.TempDir(), c.Nodes[0].Directory}
	trusted, err := client.New(c.Config, c.Gateway.Key, client.Options{EpochDirectory: directories[0]})
	require.NoError(t, err)
	defer trusted.Close()
	// Unlike a permission, a directory in place of the file also stops the superuser.
	for _, directory := range directories {
		require.NoError(t, os.Mkdir(filepath.Join(directory, "epochs-0.jsonl"), 0o700))
	}
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		_, err := session.ReplaceReplica(ctx, admin.Replacement{Replica: 3, OutputDirectory: filepath.Join(t.TempDir(), "node")})
		require.NoError(t, err)
		require.NoError(t, trusted.WaitReady(ctx))
		_, err = trusted.Decide(ctx, testcluster.NewClaim(0))
		require.NoError(t, err)
	})
	for _, directory := range directories {
		require.NoError(t, os.Remove(filepath.Join(directory, "epochs-0.jsonl")))
		require.Eventually(t, func() bool {
			certificates, _ := deployment.ReadEpochs(directory, 0)
			return len(certificates) == 1
		}, testTimeout, testTimeout/1000, directory)
	}
}
