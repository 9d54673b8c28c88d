package admin_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// haltUntilLastNodeStarts stops all nodes, and starts all but the last with empty disks.
func haltUntilLastNodeStarts(c *testcluster.Cluster) (startLastNode func()) {
	lastIndex := len(c.Nodes) - 1
	for index := range c.Nodes {
		c.StopNode(index)
	}
	for index := range lastIndex {
		c.WipeNode(index)
		c.StartNode(index)
	}
	return func() { c.StartNode(lastIndex) }
}

func TestAssessmentOfALossFailsOnceTheHaltHasEnded(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	c := testcluster.Start(t, testcluster.Options{})
	startLastNode := haltUntilLastNodeStarts(c)
	drafter, err := client.New(c.Config, c.Gateway.Key, client.Options{})
	require.NoError(t, err)
	defer drafter.Close()
	draft, err := drafter.DraftLossAcceptance(ctx, 0)
	require.NoError(t, err)
	require.NotNil(t, draft)

	startLastNode()
	c.WaitUntilNodeReady(0)
	_, err = drafter.AssessLossAcceptance(ctx, 0, draft)
	require.ErrorContains(t, err, "the committee is serving again")
	require.NoError(t, ctx.Err())
}

// proposalDroppingReplica endorses no loss acceptance, and sets hasProposal when it receives one.
type proposalDroppingReplica struct {
	node.Replica
	hasProposal *atomic.Bool
}

func (r proposalDroppingReplica) EndorseLoss(*checkpoint.LossAcceptance) []byte {
	r.hasProposal.Store(true)
	return nil
}

func TestAcceptLossFailsIfTheHaltEndsBeforeAQuorumHasEndorsed(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	var hasProposal atomic.Bool
	c := testcluster.Start(t, testcluster.Options{ConfigureNode: func(_ int, options *node.Options) {
		options.OpenReplica = func(config replica.Config, store kv.LoggedStore) (node.Replica, error) {
			opened, err := replica.Open(config, store, 0)
			return proposalDroppingReplica{opened, &hasProposal}, err
		}
	}})
	startLastNode := haltUntilLastNodeStarts(c)
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		var command errgroup.Group
		command.Go(func() error {
			_, _, err := session.AcceptLoss(ctx, "")
			return err
		})
		require.Eventually(t, hasProposal.Load, testTimeout, testTimeout/1000)
		startLastNode()
		require.ErrorContains(t, command.Wait(), "the committee is serving again")
		require.NoError(t, ctx.Err())
	})
}
