package admin_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func runInSession(t *testing.T, directory string, run func(context.Context, *admin.Session)) {
	session, err := admin.Open(directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer session.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	run(ctx, session)
}

func restartWithEmptyDisks(c *testcluster.Cluster) {
	for index := range c.Nodes {
		c.StopNode(index)
		c.WipeNode(index)
	}
	for index := range c.Nodes {
		c.StartNode(index)
	}
}

func requireDecisionInGeneration1(ctx context.Context, t *testing.T, witness *client.Client) {
	require.Eventually(t, func() bool { return witness.CheckReady() == nil }, testTimeout, testTimeout/1000)
	result, err := witness.Decide(ctx, testcluster.NewClaim(1))
	require.NoError(t, err)
	require.Zero(t, result.Certificate.Index)
	require.Empty(t, result.Certificate.Epochs)
	require.Contains(t, result.Certificate.Checkpoint, "\ngeneration 1\n")
}

func TestAcceptedLossUndoesALostReplacement(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	witness, adminDirectory := c.NewClient(), deployment.GetAdminDirectory(c.Directory)
	runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
		_, err := session.ReplaceReplica(ctx, admin.Replacement{Replica: 3, OutputDirectory: filepath.Join(t.TempDir(), "node")})
		require.NoError(t, err)
		result, err := witness.Decide(ctx, testcluster.NewClaim(0))
		require.NoError(t, err)
		require.Len(t, result.Certificate.Epochs, 1)
	})
	restartWithEmptyDisks(c)
	runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
		_, isDelivered, err := session.AcceptLoss(ctx, "")
		require.NoError(t, err)
		require.True(t, isDelivered)

		// Every quorum now needs the key that the lost command had replaced.
		c.WaitUntilNodeReady(3)
		c.StopNode(0)
		requireDecisionInGeneration1(ctx, t, witness)
	})
}

func TestAcceptedLossNeedsTheAdminThreshold(t *testing.T) {
	t.Parallel()
	secondDirectory, proposalPath := filepath.Join(t.TempDir(), "admin"), filepath.Join(t.TempDir(), "proposal.json")
	require.NoError(t, deployment.GenerateRoleKey(secondDirectory, "admin"))
	secondKey, err := deployment.ReadPublicKey(filepath.Join(secondDirectory, deployment.PublicKeyFileName))
	require.NoError(t, err)
	c := testcluster.Start(t, testcluster.Options{ConfigureCluster: func(config *cluster.Config) {
		config.AdditionalAdminKeys, config.AdminThreshold = append(config.AdditionalAdminKeys, secondKey), 2
	}})
	require.NoError(t, os.Symlink(c.ClusterPath, deployment.GetClusterPath(secondDirectory)))
	witness := c.NewClient()
	_, err = witness.Decide(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)

	// With this signature, the author of the file could void the log of a serving cluster.
	forged := checkpoint.LossAcceptance{Origin: c.Config.GetOrigin(0), Generation: 1}
	require.NoError(t, os.WriteFile(proposalPath, fmt.Appendf(nil, `[{"committee":0,"acceptance":%s}]`, forged.Encode()), 0o600))
	runInSession(t, secondDirectory, func(ctx context.Context, session *admin.Session) {
		_, _, err := session.AcceptLoss(ctx, proposalPath)
		require.ErrorContains(t, err, "it was not signed")
	})
	require.NoError(t, os.Remove(proposalPath))

	restartWithEmptyDisks(c)
	require.Eventually(t, func() bool { return errors.Is(witness.CheckReady(), client.ErrLogConflict) }, testTimeout, testTimeout/1000)
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		_, _, err := session.AcceptLoss(ctx, "")
		require.ErrorContains(t, err, "--proposal is required")
		for range 2 {
			losses, isDelivered, err := session.AcceptLoss(ctx, proposalPath)
			require.NoError(t, err)
			require.False(t, isDelivered)
			require.Len(t, losses[0].Acceptance.Signatures, 1)
		}
	})
	runInSession(t, secondDirectory, func(ctx context.Context, session *admin.Session) {
		_, isDelivered, err := session.AcceptLoss(ctx, proposalPath)
		require.NoError(t, err)
		require.True(t, isDelivered)
		requireDecisionInGeneration1(ctx, t, witness)
	})
}
