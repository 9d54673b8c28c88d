package admin_test

import (
	"context"
	"crypto/ed25519"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/internal/transport"
)

// replaceFirstReplica returns once every other node has saved the epoch. The replaced node keeps its directory in c.
func replaceFirstReplica(t *testing.T, c *testcluster.Cluster) {
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		// The command refuses until the other replicas count as responsive.
		require.Eventually(t, func() bool {
			_, err := session.ReplaceReplica(ctx, admin.Replacement{OutputDirectory: filepath.Join(c.Directory, "replacement")})
			return err == nil
		}, testTimeout, testTimeout/1000)
	})
	for _, config := range c.Nodes[1:] {
		require.Eventually(t, func() bool {
			epochs, _ := deployment.ReadEpochs(config.Directory, 0)
			return len(epochs) == 1
		}, testTimeout, testTimeout/1000)
	}
}

// requireRefusalAtTimeout repeats AcceptLoss with a short timeout until its error contains expected.
func requireRefusalAtTimeout(t *testing.T, adminDirectory, expected string) {
	runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			_, _, err := session.AcceptLoss(ctx, "")
			assert.ErrorContains(collector, err, expected)
		}, testTimeout, testTimeout/1000)
	})
}

func TestEmptyLogIsNotAcceptedWhileARetiredReplicaHoldsRecords(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.StopGateway()
	// The certificate then needs node 0.
	c.StopNode(3)
	_, err := c.NewClient().Decide(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
	c.StartNode(3)
	restoreNode := backUpNodes(t, c)
	replaceFirstReplica(t, c)
	restartCommitteeWithEmptyDisks(c, 0)
	c.StopNode(0)
	restoreNode(0)
	require.NoError(t, os.RemoveAll(filepath.Join(c.Nodes[0].Directory, "epochs-0.jsonl")))
	c.StartNode(0)
	_, err = exchangeHistory(t, c, &wire.HistoryReport{})
	require.NoError(t, err)
	requireRefusalAtTimeout(t, deployment.GetAdminDirectory(c.Directory), "with 0 records, but replica 0 holds")
}

func TestLossIsNotAcceptedWhileARunningNodeRefusesTheAdminKey(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.StopGateway()
	restartCommitteeWithEmptyDisks(c, 0)
	c.StopNode(0)
	server, err := transport.NewServer(c.Nodes[0].Key, func(ed25519.PublicKey) bool { return false })
	require.NoError(t, err)
	defer server.Stop()
	listener, err := net.Listen("tcp", c.Nodes[0].ListenAddress)
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	adminDirectory := deployment.GetAdminDirectory(c.Directory)
	requireRefusalAtTimeout(t, adminDirectory, "replica 0 runs and does not answer this key")
	server.Stop()
	require.Len(t, acceptLoss(t, adminDirectory), 1)
}

func TestUnprovenTrustedCheckpointHaltsRestoredNodes(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	note := string(checkpoint.Checkpoint{Origin: c.Config.GetOrigin(0), Size: 9, CommitIndex: 9, Epoch: 1}.FormatText()) + "\n"
	writeTrustedCheckpoint := func(index int) {
		require.NoError(t, deployment.WriteNodeState(c.Nodes[index].Directory, deployment.NodeTrustedCheckpointFileName, deployment.TrustedCheckpoint{Checkpoint: note}))
	}
	for _, step := range []func(int){c.StopNode, c.WipeNode, writeTrustedCheckpoint, c.StartNode} {
		for index := range c.Nodes {
			step(index)
		}
	}
	require.Eventually(t, func() bool {
		state, _ := exchangeHistory(t, c, &wire.HistoryReport{})
		return strings.Contains(state.GetProblem(), "the unknown signers of witness.json")
	}, testTimeout, testTimeout/1000)
	require.Len(t, acceptLoss(t, deployment.GetAdminDirectory(c.Directory)), 1)
}

func TestAcceptLossNamesACheckpointThatTheNodesReject(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.StopGateway()
	replaceFirstReplica(t, c)
	adminDirectory := deployment.GetAdminDirectory(c.Directory)
	runInSession(t, adminDirectory, func(ctx context.Context, session *admin.Session) {
		_, err := session.RevokeClientKey(ctx, "gateway")
		require.NoError(t, err)
	})
	removeEpochs := func(directory string) { require.NoError(t, os.RemoveAll(filepath.Join(directory, "epochs-0.jsonl"))) }
	for _, step := range []func(int){c.StopNode, c.WipeNode, func(index int) { removeEpochs(c.Nodes[index].Directory) }, c.StartNode} {
		for index := range c.Nodes {
			step(index)
		}
	}
	removeEpochs(adminDirectory)
	requireRefusalAtTimeout(t, adminDirectory, "rejected the checkpoints-N or epochs-N.jsonl of this admin")
}
