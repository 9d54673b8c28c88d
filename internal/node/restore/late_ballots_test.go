package restore_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// failingModel has an outage while isFailing is set.
type failingModel struct {
	model.Model
	isFailing *atomic.Bool
}

func (m failingModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	if m.isFailing.Load() {
		return model.Reply{}, &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
	}
	return m.Model.Ask(ctx, call)
}

func TestRestoredReplicasVoteOnWaitingCommitsWithTheArchivedClaims(t *testing.T) {
	selection.SkipUnlessSelected(t)
	const claimCount = 3
	var isFailing atomic.Bool
	isFailing.Store(true)
	c := startConfiguredCluster(t, testcluster.Options{NodeCount: 13, Expiry: 2 * time.Second}, func(nodeIndex int, options *node.Options) {
		if nodeIndex == 0 || nodeIndex == 12 {
			options.Model = failingModel{options.Model, &isFailing}
		}
	})
	c.decideClaims(claimCount)
	require.EqualValues(t, claimCount, c.readStatus().Waiting.Count)
	// The restored nodes replay no block of the claims once the snapshot follows their tallies.
	require.Eventually(t, func() bool {
		view := c.archiveLog(claimCount)
		return view.VerifyCovers(c.ctx, claimCount) == nil
	}, testTimeout, time.Second)
	c.destroyAllNodes()
	isFailing.Store(false)
	for nodeIndex := range c.Nodes {
		_, err := c.restoreNode(nodeIndex)
		require.NoError(t, err)
		c.StartNode(nodeIndex)
	}
	// The first nodes halt until the last one has reported, and accept-loss refuses a draft from a halt that has ended.
	session := c.openSession()
	require.Eventually(t, func() bool {
		reports, err := session.Diagnose(c.ctx)
		if err != nil {
			return false
		}
		lacksRecords := true
		for _, state := range reports[0].Nodes {
			lacksRecords = lacksRecords && strings.Contains(state.Problem, "lacks certified records")
		}
		return reports[0].IsServing || lacksRecords
	}, time.Minute, 100*time.Millisecond)
	// The nodes need no acceptance if the snapshot has every record.
	_, _, err := session.AcceptLoss(c.ctx, "")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return c.readStatus().Waiting.Count == 0 }, time.Minute, 100*time.Millisecond)
}
