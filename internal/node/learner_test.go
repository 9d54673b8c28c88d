package node_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

// hangingModel answers no call before unblocked is closed.
type hangingModel struct {
	model.Model
	unblocked chan struct{}
}

func (m hangingModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	select {
	case <-m.unblocked:
	case <-ctx.Done():
	}
	return m.Model.Ask(ctx, call)
}

func TestLearnerReportsItsModelOnlyAfterAnAnswer(t *testing.T) {
	selection.SkipUnlessSelected(t)
	const learnerIndex = 4
	unblocked := make(chan struct{})
	cluster := testcluster.Start(t, testcluster.Options{ConfigureNode: func(nodeIndex int, options *node.Options) {
		if nodeIndex == learnerIndex {
			options.Model = hangingModel{options.Model, unblocked}
		}
	}})
	session, err := admin.Open(deployment.GetAdminDirectory(cluster.Directory), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer session.Close()
	cluster.StartNode(cluster.AddLearner(session, "e"))
	reader := cluster.NewClient()
	waitForLearner := func(isExpected func(record.ReplicaStatus) bool) (learner record.ReplicaStatus) {
		require.Eventually(t, func() bool {
			statuses, err := reader.GetStatus(t.Context())
			if err != nil || len(statuses[0].Replicas) <= learnerIndex {
				return false
			}
			learner = statuses[0].Replicas[learnerIndex]
			return learner.Learner != nil && learner.Learner.CaughtUp && isExpected(learner)
		}, overloadTimeout, 50*time.Millisecond)
		return learner
	}
	require.False(t, waitForLearner(func(record.ReplicaStatus) bool { return true }).ModelAvailable)
	close(unblocked)
	waitForLearner(func(learner record.ReplicaStatus) bool { return learner.ModelAvailable })
}
