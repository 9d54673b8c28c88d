package compatibility

import (
	"bytes"
	"errors"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

// erasureLogWatcher sets isErased at the log line of a completed erasure.
type erasureLogWatcher struct{ isErased atomic.Bool }

func (w *erasureLogWatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("erased a history")) {
		w.isErased.Store(true)
	}
	return len(line), nil
}

func TestErasureDeletesTheSharedBlocksOfFormat2(t *testing.T) {
	selection.SkipUnlessSelected(t)
	var watcher erasureLogWatcher
	c := loadStoredClusterWithOptions(t, rules2Fixture, testcluster.Options{ConfigureNode: func(index int, options *node.Options) {
		if index == 0 {
			options.Logger = slog.New(slog.NewTextHandler(&watcher, nil))
		}
	}})
	startNodes(c, 0, 1, 2, 3)
	stored := c.Nodes[0]
	stopAndOpenNode := func() *storage.Directory {
		c.StopNode(0)
		identity, err := storage.NewIdentity(stored.Cluster, 0, 0, signing.GetPublicKey(stored.Key))
		require.NoError(t, err)
		directory, err := storage.OpenDirectory(deployment.GetDataDirectory(stored.Directory), identity)
		require.NoError(t, err)
		return directory
	}
	// Format 2 shared only large blocks, so the fixture gets one that no entry names.
	directory := stopAndOpenNode()
	batch := directory.Store.NewBatch()
	batch.Put(rowstore.BuildNameKey(rowstore.PrefixSharedBlock, block.BuildID(0, block.Reference{Round: 1})), bytes.Repeat([]byte("narrative"), 1000))
	require.NoError(t, errors.Join(batch.Commit(), directory.Store.Sync(), directory.Close()))
	startNodes(c, 0)
	activateRules(t, c, 5)
	adminConfig, err := deployment.LoadAdmin(deployment.GetAdminDirectory(filepath.Dir(c.Gateway.Directory)))
	require.NoError(t, err)
	administrator, err := client.New(c.Config, adminConfig.Key, client.Options{})
	require.NoError(t, err)
	defer administrator.Close()
	var keptIndexes []uint64
	for _, claimID := range []string{"lowered", "revoked", "retried", "disputed", "unpriced", "resent", "replayed"} {
		result, err := administrator.Get(t.Context(), claimID)
		require.NoError(t, err)
		keptIndexes = append(keptIndexes, result.Certificate.Index)
	}
	require.Eventually(t, func() bool {
		event, err := administrator.Administer(t.Context(), 0, record.AdminCommand{Action: record.ActionEraseHistory, ClaimID: "paid"})
		return err == nil && event.Record.Admin.Applied || watcher.isErased.Load()
	}, 2*time.Minute, 100*time.Millisecond)
	require.Eventually(t, watcher.isErased.Load, 2*time.Minute, 50*time.Millisecond)

	directory = stopAndOpenNode()
	defer directory.Close()
	blockCount := 0
	require.NoError(t, directory.Store.Scan([]byte{rowstore.PrefixSharedBlock}, []byte{rowstore.PrefixSharedBlock + 1}, func(_, _ []byte) bool {
		blockCount++
		return true
	}))
	require.Zero(t, blockCount)
	state, err := ledger.Open(stored.Cluster, 0, directory.Store)
	require.NoError(t, err)
	for _, index := range keptIndexes {
		_, err := state.GetView().ReadAudit(index)
		require.NoError(t, err, "record %d", index)
	}
}
