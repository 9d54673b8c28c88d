package node_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

func TestReplacedDiskIsRefilledOnlyBackToTheRetentionHorizon(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	c := startLoadedCluster(t)
	c.waitForMoreResults()
	c.waitForMoreResults()
	admin, err := deployment.LoadAdmin(filepath.Join(c.Directory, "admin"))
	require.NoError(t, err)
	adminClient, err := client.New(admin.Cluster, admin.Key, client.Options{})
	require.NoError(t, err)
	defer adminClient.Close()
	var horizon time.Time
	require.Eventually(t, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		horizon = c.results[len(c.results)-1].Decision.Time
		return horizon.After(c.results[0].Decision.Time)
	}, runbookTimeout, 10*time.Millisecond)
	_, err = adminClient.Administer(c.ctx, 0, record.AdminCommand{Action: record.ActionSetRetention, Horizon: horizon})
	require.NoError(t, err)

	// Each submitter has one claim in flight, so this result is of a claim submitted after the horizon.
	c.waitForMoreResults()
	retainedIndex := c.countResults() - 1

	c.StopNode(1)
	c.WipeNode(1)
	for range 8 {
		c.waitForMoreResults()
	}
	c.stopLoad()
	c.StartNode(1)
	c.WaitUntilNodeReady(1)
	require.Positive(t, c.readMetric(1, "quorate_state_transfers_total"))
	require.Eventually(t, func() bool { return c.readMetric(1, "quorate_archive_incomplete") == 0 }, runbookTimeout, 10*time.Millisecond)
	retained := c.results[retainedIndex]
	bundle, err := c.client.GetAudit(c.ctx, retained.Decision.ClaimID)
	require.NoError(t, err)
	require.Empty(t, bundle.ListMissingRationales())
	_, err = c.client.GetAudit(c.ctx, c.results[0].Decision.ClaimID)
	require.ErrorIs(t, err, client.ErrDropped)

	for index, config := range c.Nodes[:2] {
		c.StopNode(index)
		identity, err := storage.NewIdentity(c.Config, 0, index, signing.GetPublicKey(config.Key))
		require.NoError(t, err)
		directory, err := storage.OpenDirectory(c.GetDataDirectory(index), identity)
		require.NoError(t, err)
		state, err := ledger.Open(c.Config, 0, directory.Store)
		require.NoError(t, err)
		_, err = state.GetView().ReadAudit(c.getFirstRecordIndex())
		require.ErrorIs(t, err, auditlog.ErrNotStored, "node %d", index)
		_, err = state.GetView().ReadAudit(retained.Certificate.Index)
		require.NoError(t, err, "node %d", index)
		require.NoError(t, directory.Close())
	}
}
