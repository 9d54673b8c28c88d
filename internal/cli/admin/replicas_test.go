package admin_test

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestClusterMovesAfterReplacementsThatRecordedAnAddress(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	lease, err := portlease.Acquire(4)
	require.NoError(t, err)
	t.Cleanup(lease.Release)
	c := testcluster.Start(t, testcluster.Options{})
	for index, replica := range c.Config.Committees[0].Replicas[:2] {
		replaceNode(t, c, admin.Replacement{Replica: index, Address: replica.Address})
	}
	c.StopGateway()
	configs := []*cluster.Config{c.Config}
	for index, moved := range c.Nodes {
		c.StopNode(index)
		moved.ListenAddress, configs = lease.GetAddress(index), append(configs, moved.Cluster)
	}
	for _, config := range configs {
		for index := range c.Nodes {
			config.Committees[0].Replicas[index].Address = lease.GetAddress(index)
		}
	}
	for index := range c.Nodes {
		c.StartNode(index)
	}
	moved := c.NewClient()
	result, err := moved.Decide(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
	require.True(t, result.Decision.IsCommit())
}

func TestRepeatedReplacementWithAnotherAddressFails(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		replacement := admin.Replacement{Replica: 3, PublicKey: signing.GetPublicKey(simkeys.DeriveKey("new")), OutputDirectory: filepath.Join(t.TempDir(), "node")}
		outcomes, err := session.ReplaceReplica(ctx, replacement)
		require.NoError(t, err)
		replacement.Address, replacement.OutputDirectory = c.Nodes[3].MetricsAddress, filepath.Join(t.TempDir(), "node")
		_, err = session.ReplaceReplica(ctx, replacement)
		require.ErrorContains(t, err, "already has this key")
		require.NoDirExists(t, replacement.OutputDirectory)
		require.Empty(t, outcomes[0].Event.Record.Admin.Command.Address)
	})
}

// The command of a killed process can execute after its repetition has read the status.
func TestReplacementSucceedsIfAnEarlierCommandOvertakesIt(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	replacement := admin.Replacement{Replica: 3, PublicKey: signing.GetPublicKey(simkeys.DeriveKey("new")), OutputDirectory: filepath.Join(t.TempDir(), "node")}
	secondDirectory := filepath.Join(t.TempDir(), "node")
	var firstStatus atomic.Pointer[wire.StatusResponse]
	// The second command creates its directory between its first and its second read of the status.
	delayStatus := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		reply, err := handler(ctx, request)
		if status, isStatus := reply.(*wire.StatusResponse); isStatus && err == nil {
			firstStatus.CompareAndSwap(nil, status)
			if _, statErr := os.Stat(secondDirectory); statErr != nil {
				reply = firstStatus.Load()
			}
		}
		return reply, err
	}
	c := testcluster.Start(t, testcluster.Options{ConfigureNode: func(_ int, options *node.Options) {
		options.Hooks.ServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(delayStatus)}
	}})
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		_, err := session.ReplaceReplica(ctx, replacement)
		require.NoError(t, err)
		replacement.OutputDirectory = secondDirectory
		_, err = session.ReplaceReplica(ctx, replacement)
		require.NoError(t, err)
	})
	certificates, err := deployment.ReadEpochs(secondDirectory, 0)
	require.NoError(t, err)
	require.Len(t, certificates, 1)
}

// The node can authenticate no peer until the gateway has shown it the epochs.
func TestRestoredNodeThatMissedTheReplacementOfEveryPeerJoins(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	for index := 1; index < len(c.Nodes); index++ {
		replaceNode(t, c, admin.Replacement{Replica: index})
	}
	c.StopNode(0)
	c.Nodes[0].Directory = filepath.Join(c.Directory, "restored")
	require.NoError(t, os.Mkdir(c.Nodes[0].Directory, 0o700))
	c.StartNode(0)
	c.WaitUntilNodeReady(0)
}

func replaceNode(t *testing.T, c *testcluster.Cluster, replacement admin.Replacement) {
	replacement.OutputDirectory = c.Nodes[replacement.Replica].Directory + "-new"
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		_, err := session.ReplaceReplica(ctx, replacement)
		require.NoError(t, err)
		c.StopNode(replacement.Replica)
		c.Nodes[replacement.Replica], err = deployment.LoadNode(replacement.OutputDirectory)
		require.NoError(t, err)
	})
	c.StartNode(replacement.Replica)
	c.WaitUntilNodeReady(replacement.Replica)
}

func TestRepeatedProposalRefusesADirectoryWithAnotherPort(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		session.StartProposal()
		replacement := admin.Replacement{Replica: 3, Address: c.Nodes[3].MetricsAddress, OutputDirectory: filepath.Join(t.TempDir(), "node")}
		for range 2 {
			_, err := session.ReplaceReplica(ctx, replacement)
			require.NoError(t, err)
		}
		replacement.Address = c.Nodes[3].ListenAddress
		_, err := session.ReplaceReplica(ctx, replacement)
		require.ErrorContains(t, err, "has listen_address "+c.Nodes[3].MetricsAddress)
	})
}
