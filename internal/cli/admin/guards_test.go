package admin_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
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
	"github.com/lorvane/quorate/record"
)

func TestRetiredReplicaKeyIsNotUsedAgain(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, root := testcluster.Start(t, testcluster.Options{}), t.TempDir()
	c.StopNode(3)
	for index, name := range []string{"first", "second", "first"} {
		runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
			_, err := session.ReplaceReplica(ctx, admin.Replacement{Replica: 3, OutputDirectory: filepath.Join(root, name)})
			if index < 2 {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "was retired")
			}
		})
	}
}

func TestSuppliedKeyIsAddedToTheCommitteeThatLacksIt(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, publicKey := startTwoCommittees(t), signing.GetPublicKey(simkeys.DeriveKey("east"))
	config, err := deployment.LoadAdmin(deployment.GetAdminDirectory(c.Directory))
	require.NoError(t, err)
	adminClient, err := client.New(c.Config, config.Key, client.Options{})
	require.NoError(t, err)
	defer adminClient.Close()
	_, err = adminClient.Administer(t.Context(), 0, record.AdminCommand{Action: record.ActionAddClientKey, Name: "east", PublicKey: publicKey})
	require.NoError(t, err)
	runInSession(t, config.Directory, func(ctx context.Context, session *admin.Session) {
		directory := filepath.Join(t.TempDir(), "east")
		_, err := session.AddClientKey(ctx, "east", directory, signing.GetPublicKey(simkeys.DeriveKey("west")))
		require.ErrorContains(t, err, "already named")
		outcomes, err := session.AddClientKey(ctx, "east", directory, publicKey)
		require.NoError(t, err)
		require.NotNil(t, outcomes[1].Event)
	})
}

func TestApplyChecksThatRunningNodesSupportTheRules(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	f := newFixture(t, testcluster.Options{ConfigureCluster: func(config *cluster.Config) { config.RulesVersion = 3 }})
	f.finishLoad()
	for stopsOldNodes, expectedError := range map[bool]string{false: "would stop", true: "is supported by 0 replicas"} {
		runInSession(t, deployment.GetAdminDirectory(f.Directory), func(ctx context.Context, session *admin.Session) {
			path := filepath.Join(t.TempDir(), "proposal.json")
			session.StartProposal()
			_, err := session.ActivateRules(ctx, 4, stopsOldNodes)
			require.NoError(t, errors.Join(err, session.WriteProposal(path)))
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			// The nodes of a test support every released version.
			require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte(`"rules_version": 4`), []byte(`"rules_version": 99`), 1), 0o600))
			_, err = session.ApplyProposal(ctx, path)
			require.ErrorContains(t, err, expectedError)
		})
	}
}
