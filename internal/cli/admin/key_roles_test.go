package admin_test

import (
	"context"
	"crypto/ed25519"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// The ledger of rules version 4 would accept each of these commands.
func TestNoCommandOrProposalGivesAKeyASecondRole(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{
		ConfigureScenario: func(s *scenario.Scenario) { s.Committees = 2 },
		ConfigureCluster:  func(config *cluster.Config) { config.RulesVersion = 4 },
	})
	replicaKeys := []ed25519.PublicKey{signing.GetPublicKey(simkeys.DeriveKey("retired")), signing.GetPublicKey(simkeys.DeriveKey("current"))}
	c.StopNode(7)
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		for _, key := range replicaKeys {
			_, err := session.ReplaceReplica(ctx, admin.Replacement{Committee: 1, Replica: 3, PublicKey: key, OutputDirectory: filepath.Join(t.TempDir(), "node")})
			require.NoError(t, err)
		}
		directory := filepath.Join(t.TempDir(), "output")
		requireRefused := func(outcomes []admin.Outcome, err error) {
			t.Helper()
			require.ErrorContains(t, err, "is in use or was retired")
			require.Empty(t, outcomes)
			require.NoDirExists(t, directory)
		}
		for range 2 {
			for _, key := range append(replicaKeys, signing.GetPublicKey(c.Nodes[0].Key)) {
				requireRefused(session.AddClientKey(ctx, "east", directory, key))
				requireRefused(session.SetAdmins(ctx, cluster.Admins{Threshold: 1, Keys: []ed25519.PublicKey{c.Config.AdminKey, key}}))
			}
			requireRefused(session.AddClientKey(ctx, "east", directory, c.Config.AdminKey))
			requireRefused(session.SetAdmins(ctx, cluster.Admins{Threshold: 1, Keys: []ed25519.PublicKey{c.Config.ClientKeys[0].PublicKey}}))
			for _, key := range []ed25519.PublicKey{c.Config.AdminKey, c.Config.ClientKeys[0].PublicKey, signing.GetPublicKey(c.Nodes[4].Key)} {
				requireRefused(session.ReplaceReplica(ctx, admin.Replacement{Replica: 3, PublicKey: key, OutputDirectory: directory}))
			}
			session.StartProposal()
		}
	})
}
