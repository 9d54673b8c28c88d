package admin_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

func TestRetiredAdminKeyStaysRetiredThroughAnAcceptedLoss(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	trusted, proposalPath := c.NewClient(), filepath.Join(t.TempDir(), "proposal.json")
	directories := []string{deployment.GetAdminDirectory(c.Directory), filepath.Join(t.TempDir(), "admin"), filepath.Join(t.TempDir(), "admin")}
	var keys []ed25519.PublicKey
	for index, directory := range directories {
		if index > 0 {
			require.NoError(t, deployment.GenerateRoleKey(directory, "admin"))
			require.NoError(t, os.Symlink(c.ClusterPath, deployment.GetClusterPath(directory)))
		}
		key, err := deployment.ReadPublicKey(directory)
		require.NoError(t, err)
		keys = append(keys, key)
	}
	successors := cluster.Admins{Keys: keys[1:], Threshold: 2}

	runInSession(t, directories[0], func(ctx context.Context, session *admin.Session) {
		_, err := session.SetAdmins(ctx, successors)
		require.ErrorContains(t, err, "cannot retire its own key")
		_, err = session.SetAdmins(ctx, cluster.Admins{Keys: keys, Threshold: 2})
		require.ErrorContains(t, err, "1 of the 2 signatures that it needs from the new admins")
		_, err = session.SetAdmins(ctx, cluster.Admins{Keys: keys[:2], Threshold: 1})
		require.NoError(t, err)
		_, err = trusted.Decide(ctx, testcluster.NewClaim(0))
		require.NoError(t, err)
	})
	runInSession(t, directories[1], func(ctx context.Context, session *admin.Session) {
		session.StartProposal()
		_, err := session.SetAdmins(ctx, successors)
		require.NoError(t, errors.Join(err, session.WriteProposal(proposalPath)))
		_, err = admin.ApproveProposal(directories[2], proposalPath)
		require.NoError(t, err)
		_, err = session.ApplyProposal(ctx, proposalPath)
		require.NoError(t, errors.Join(err, os.Remove(proposalPath)))
		result, err := trusted.Decide(ctx, testcluster.NewClaim(2))
		require.NoError(t, err)
		require.Len(t, result.Certificate.Epochs, 2)
		verifier, err := verify.New(c.Config)
		require.NoError(t, errors.Join(err, verifier.VerifyResult(result)))
		require.ErrorContains(t, session.CheckSingleAdmin(ctx), "2 admins must sign")
	})
	runInSession(t, directories[0], func(ctx context.Context, session *admin.Session) {
		require.Eventually(t, func() bool {
			ctx, cancel := context.WithTimeout(ctx, testTimeout/1000)
			defer cancel()
			return errors.Is(session.CheckSingleAdmin(ctx), client.ErrKeyRevoked)
		}, testTimeout, testTimeout/1000)
	})

	lost, err := trusted.Decide(t.Context(), testcluster.NewClaim(2))
	require.NoError(t, err)
	restartWithEmptyDisks(t, c, lost)
	require.Eventually(t, func() bool { return errors.Is(trusted.CheckReady(), client.ErrLogConflict) }, testTimeout, testTimeout/1000)
	// The third admin has never connected, so it learns both epochs from the halted nodes.
	for _, index := range []int{2, 1} {
		runInSession(t, directories[index], func(ctx context.Context, session *admin.Session) {
			_, isDelivered, err := session.AcceptLoss(ctx, proposalPath)
			require.NoError(t, err)
			require.Equal(t, index == 1, isDelivered)
		})
	}
	// The acceptance keeps both epochs although its log lacks them, and must still verify after a restart.
	c.StopNode(0)
	c.StartNode(0)
	c.WaitUntilNodeReady(0)
	restarted := c.NewClient()
	result, err := restarted.Decide(t.Context(), testcluster.NewClaim(1))
	require.NoError(t, err)
	require.Contains(t, result.Certificate.Checkpoint, "\ngeneration 1\n")
	verifier, err := verify.New(c.Config)
	require.NoError(t, errors.Join(err, verifier.VerifyResult(result)))
	statuses, err := restarted.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, successors, statuses[0].Admins)
}
