package admin_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestKeyRevokedUnderRulesVersion3IsNotAddedAgain(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for _, variant := range []string{"kept revocation", "lost revocation", "proposed addition"} {
		t.Run(variant, func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{ConfigureCluster: func(config *cluster.Config) { config.RulesVersion = 3 }})
			c.StopGateway()
			adminDirectory, directory := deployment.GetAdminDirectory(c.Directory), filepath.Join(t.TempDir(), "east")
			runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
				if variant == "proposed addition" {
					session.StartProposal()
				}
				_, err := session.AddClientKey(ctx, "east", directory, nil)
				require.NoError(t, err)
				if proposalPath := filepath.Join(t.TempDir(), "proposal.json"); variant == "proposed addition" {
					require.NoError(t, session.WriteProposal(proposalPath))
					_, err = session.ApplyProposal(ctx, proposalPath)
					require.NoError(t, err)
				}
			})
			runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
				_, err := session.RevokeClientKey(ctx, "east")
				require.NoError(t, err)
			})
			switch variant {
			case "kept revocation":
				// The nodes of an earlier release saved no revoked keys.
				removeTrustedCheckpoint := func(index int) {
					require.NoError(t, os.RemoveAll(filepath.Join(c.Nodes[index].Directory, deployment.NodeTrustedCheckpointFileName)))
				}
				for _, step := range []func(int){c.StopNode, removeTrustedCheckpoint, backUpNodes(t, c), c.StartNode} {
					for index := range c.Nodes {
						step(index)
					}
				}
				require.EqualValues(t, 2, acceptLoss(t, adminDirectory)[0].Acceptance.Size)
			case "lost revocation":
				restartCommitteeWithEmptyDisks(c, 0)
				require.Zero(t, acceptLoss(t, adminDirectory)[0].Acceptance.Size)
			}
			runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
				_, err := session.AddClientKey(ctx, "east", directory, nil)
				require.ErrorContains(t, err, "was revoked;")
			})
		})
	}
}
