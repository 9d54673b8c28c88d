package admin_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestNodesKeepTheirDataWhenTheirKeysAreRotated(t *testing.T) {
	f := newFixture(t, testcluster.Options{})
	for replica := range 2 {
		f.waitForSupport(replica)
		rotation := admin.Replacement{Replica: replica, OutputDirectory: filepath.Join(t.TempDir(), "node")}
		// The first node misses the end of its epoch, and the second sees it.
		if replica == 0 {
			f.StopNode(replica)
		}
		require.True(t, f.requireChanged(f.session.ReplaceReplica(f.ctx, rotation)))
		if replica == 1 {
			f.StopNode(replica)
		}
		dataDirectory := deployment.GetDataDirectory(rotation.OutputDirectory)
		require.NoError(t, os.Rename(f.GetDataDirectory(replica), dataDirectory))
		shardPaths, err := filepath.Glob(filepath.Join(dataDirectory, "rationales", "*"+shardstore.FileSuffix))
		require.NoError(t, err)
		require.NotEmpty(t, shardPaths)
		f.startReplacement(rotation)
		require.FileExists(t, shardPaths[0])
		require.Contains(t, string(readMetrics(t, f.Nodes[replica].MetricsAddress)), "\nquorate_state_transfers_total 0\n")
	}
	// Every quorum now includes both nodes.
	f.StopNode(2)
	f.waitForSupport(0)
	f.finishLoad()
}

func readMetrics(t *testing.T, address string) []byte {
	response, err := http.Get("http://" + address + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return body
}

func TestNodeLearnsTheEpochsFromUnknownKeys(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{})
	for replica := 1; replica < len(f.Nodes); replica++ {
		rotation := admin.Replacement{Replica: replica, OutputDirectory: filepath.Join(t.TempDir(), "node")}
		// The command refuses until the admin has connected to the previous replacement.
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			_, err := f.session.ReplaceReplica(f.ctx, rotation)
			assert.NoError(attempt, err)
		}, testTimeout, 100*time.Millisecond)
		f.StopNode(replica)
		require.NoError(t, os.Rename(f.GetDataDirectory(replica), deployment.GetDataDirectory(rotation.OutputDirectory)))
		f.startReplacement(rotation)
	}
	f.finishLoad()

	// A client would show the epochs to the node.
	f.StopGateway()
	require.NoError(t, f.session.Close())
	f.StopNode(0)
	f.WipeNode(0)
	require.NoError(t, os.RemoveAll(filepath.Join(f.Nodes[0].Directory, "epochs-0.jsonl")))
	f.StartNode(0)
	f.WaitUntilNodeReady(0)
}
