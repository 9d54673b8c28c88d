package admin_test

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestClientLogsWhatEachMissedEpochHasChanged(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.StopNode(3)
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		_, err := session.ReplaceReplica(ctx, admin.Replacement{Replica: 3, OutputDirectory: filepath.Join(t.TempDir(), "node")})
		require.NoError(t, err)
		_, err = session.SetAdmins(ctx, cluster.Admins{Threshold: 1, Keys: []ed25519.PublicKey{c.Config.AdminKey, signing.GetPublicKey(simkeys.DeriveKey("second"))}})
		require.NoError(t, err)
	})
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer logFile.Close()
	service, err := client.New(c.Config, c.Gateway.Key, client.Options{Logger: slog.New(slog.NewTextHandler(logFile, nil))})
	require.NoError(t, err)
	_, err = service.ListMemberships(t.Context(), 0, 2)
	require.NoError(t, err)
	require.NoError(t, service.Close())
	log, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	require.Equal(t, []string{`epoch=1 change="the key of replica 3"`, `epoch=2 change="the admin keys"`}, regexp.MustCompile(`epoch=.*`).FindAllString(string(log), -1))
}
