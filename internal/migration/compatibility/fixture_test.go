package compatibility

import (
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

var writtenVersion = flag.String("write-fixture", "", "write testdata/`VERSION` from this build")

const (
	deploymentName = "deployment"
	documentsName  = "documents"
)

func listFiles(t *testing.T, pattern ...string) []string {
	paths, err := filepath.Glob(filepath.Join(pattern...))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestStoredDocumentsVerify(t *testing.T) {
	for _, fixture := range append(listFiles(t, "testdata", "v*"), rules4Fixture, rules5Fixture) {
		config, err := cluster.Load(deployment.GetClusterPath(filepath.Join(fixture, deploymentName)))
		require.NoError(t, err)
		verifier, err := verify.New(config)
		require.NoError(t, err)
		for _, path := range listFiles(t, fixture, documentsName, "*.json") {
			_, err := verifier.VerifyDocument(readFile(t, path))
			require.NoError(t, err, path)
		}
	}
}

func TestStoredClusterResumes(t *testing.T) {
	for _, fixture := range listFiles(t, "testdata", "v*") {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			t.Parallel()
			c := loadStoredCluster(t, fixture)
			startNodes(c, 0, 1, 2, 3)
			service := c.NewClient()
			for _, path := range listFiles(t, fixture, documentsName, "audit-*.json") {
				var stored verify.AuditBundle
				require.NoError(t, json.Unmarshal(readFile(t, path), &stored))
				bundle, err := service.GetAudit(t.Context(), stored.Claim.ID)
				require.NoError(t, err)
				require.Equal(t, stored.Claim, bundle.Claim)
				require.Equal(t, stored.Result.Certificate.Record, bundle.Result.Certificate.Record)
				require.Empty(t, bundle.ListMissingRationales())
				duplicate, err := service.Decide(t.Context(), stored.Claim)
				require.NoError(t, err)
				require.Equal(t, stored.Result.Decision, duplicate.Decision)
			}
			evidence, err := service.ListEvidence(t.Context())
			require.NoError(t, err)
			require.Len(t, evidence, 1)
			result, err := service.Decide(t.Context(), testcluster.NewClaim(1000))
			require.NoError(t, err)
			require.True(t, result.Decision.IsCommit())
		})
	}
}

func startNodes(c *testcluster.Cluster, indexes ...int) {
	for _, index := range indexes {
		c.StartNode(index)
	}
	for _, index := range indexes {
		c.WaitUntilNodeReady(index)
	}
}

// loadStoredCluster returns a stopped copy of the fixture's deployment on the ports of a test cluster.
func loadStoredCluster(t *testing.T, fixture string) *testcluster.Cluster {
	return loadStoredClusterWithOptions(t, fixture, testcluster.Options{ConfigureNode: useFrequentSnapshots})
}

func loadStoredClusterWithOptions(t *testing.T, fixture string, options testcluster.Options) *testcluster.Cluster {
	directory := filepath.Join(t.TempDir(), deploymentName)
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(fixture, deploymentName))))
	// Git does not keep the mode of the key files.
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		// Nor does it keep their times, which show that a node has written a store in place.
		if err := os.Chtimes(path, time.Time{}, time.Now().Add(time.Minute)); err != nil {
			return err
		}
		return os.Chmod(path, 0o600)
	}))
	nodes, err := deployment.LoadNodes(directory)
	require.NoError(t, err)
	gateway, err := deployment.LoadGateway(deployment.GetGatewayDirectory(directory))
	require.NoError(t, err)

	c := testcluster.Start(t, options)
	c.StopGateway()
	addresses := map[int]string{}
	for index, replica := range c.Config.Committees[0].Replicas {
		c.StopNode(index)
		gateway.Cluster.Committees[0].Replicas[index].Address = replica.Address
		addresses[index] = replica.Address
	}
	c.Gateway, c.Config = gateway, gateway.Cluster
	for index, stored := range nodes {
		// The nodes keep the stored cluster.json, because its addresses are part of every snapshot.
		stored.ListenAddress, stored.MetricsAddress = c.Nodes[index].ListenAddress, c.Nodes[index].MetricsAddress
		stored.PeerAddresses, stored.ColdStartWait = addresses, time.Second
		c.Nodes[index] = stored
	}
	return c
}
