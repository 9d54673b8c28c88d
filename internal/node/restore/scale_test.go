package restore_test

import (
	"flag"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/node/restore"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/preload"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

var (
	decisionCount  = flag.Int("decisions", 300_000, "number of generated decisions in the archive of TestRestoreOfALongLog")
	liveClaimCount = flag.Int("live-claims", 100, "number of claims with which TestRestoreOfALongLog measures the throughput")
)

const maxBytesPerDecision = 150

func measureDirectory(t *testing.T, path string) (byteCount int64) {
	require.NoError(t, filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
		// Write-ahead logs have a fixed size.
		if err == nil && filepath.Ext(info.Name()) != ".log" {
			byteCount += info.Size()
		}
		return err
	}))
	return byteCount
}

// cloneFirstNode gives the other nodes hard links to the store of node 0, whose size it returns.
func cloneFirstNode(t *testing.T, c *testcluster.Cluster) (byteCount int64) {
	var source *storage.Directory
	for nodeIndex, config := range c.Nodes {
		identity, err := storage.NewIdentity(c.Config, 0, nodeIndex, signing.GetPublicKey(config.Key))
		require.NoError(t, err)
		if nodeIndex > 0 {
			require.NoError(t, source.CloneStore(c.GetDataDirectory(nodeIndex), identity))
			continue
		}
		source, err = storage.OpenDirectory(c.GetDataDirectory(0), identity)
		require.NoError(t, err)
		require.NoError(t, source.WaitForCompactions())
	}
	require.NoError(t, source.Close())
	return measureDirectory(t, c.GetDataDirectory(0))
}

// TestRestoreOfALongLog logs its times, and asserts only on sizes and results.
func TestRestoreOfALongLog(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := &archivedCluster{Cluster: testcluster.Start(t, testcluster.Options{}), t: t, ctx: t.Context()}
	c.StopGateway()
	c.destroyAllNodes()
	measureStep := func(name string, step func()) {
		start := time.Now()
		step()
		t.Logf("%s: %v", name, time.Since(start).Round(time.Millisecond))
	}
	objects := generateBucket(t, c.Nodes, *decisionCount)
	measureStep("restore", func() {
		_, err := restore.FillNode(c.ctx, c.Nodes[0], c.GetDataDirectory(0), []bucket.Reader{objects})
		require.NoError(t, err)
	})
	bytesPerDecision := float64(cloneFirstNode(t, c.Cluster)) / float64(*decisionCount)
	t.Logf("bytes for each decision: %.1f", bytesPerDecision)
	if *decisionCount >= 100_000 {
		require.LessOrEqual(t, bytesPerDecision, float64(maxBytesPerDecision))
	}

	measureStep("start until the first decision", func() {
		for nodeIndex := range c.Nodes {
			c.StartNode(nodeIndex)
		}
		c.decideClaims(1)
	})
	measureStep("live claims", func() { c.decideClaims(*liveClaimCount) })
	for range 3 {
		c.StopNode(0)
		measureStep("restart", func() {
			c.StartNode(0)
			c.WaitUntilNodeReady(0)
		})
	}

	reader := c.NewClient()
	const readCount = 100
	measureStep("100 reads of old claims", func() {
		for index := 0; index < *decisionCount; index += *decisionCount/readCount + 1 {
			result, err := reader.Get(c.ctx, preload.FormatClaimID(uint64(index)))
			require.NoError(t, err)
			require.Equal(t, preload.GenerateRecord(uint64(index)), result.Certificate.Record)
		}
	})
	amendment := testcluster.NewClaim(0)
	amendment.ID = preload.FormatClaimID(0) + "~1"
	result, err := reader.Decide(c.ctx, amendment)
	require.NoError(t, err)
	require.EqualValues(t, 2, result.Decision.Sequence)
}
