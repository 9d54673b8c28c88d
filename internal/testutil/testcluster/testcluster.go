// Package testcluster runs a cluster and a gateway inside a test process. Everything but the
// models is real: sockets, TLS, keys and stores. The methods fail the test on an error, so only
// the test's own goroutine may call them.
package testcluster

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway"
	"github.com/lorvane/quorate/internal/localcluster/launch"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
	"github.com/lorvane/quorate/internal/migration"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// readyTimeout is generous, because other test packages may be using every core.
const readyTimeout = 2 * time.Minute

// Options describes a cluster. The zero value is 4 nodes whose models agree within 20 ms.
type Options struct {
	// NodeCount is the size of a committee: 4 or 13.
	NodeCount int
	// ConfigureScenario may change the committee count, the models and the adversaries.
	ConfigureScenario func(*scenario.Scenario)
	// ConfigureCluster may change cluster.json before the first start.
	ConfigureCluster func(*cluster.Config)
	// ConfigureNode may replace the model or the hooks before each start of a node.
	ConfigureNode func(nodeIndex int, options *node.Options)
	Policy        *checker.Policy
	Expiry        time.Duration
	// ColdStartWait replaces the value in each node.json. The default is 1 s.
	ColdStartWait time.Duration
	// IsReal clears the simulated flag of cluster.json, so that decisions owe money. Simulated
	// models still answer.
	IsReal bool
	// LogLevel is the lowest level in the test's log. The default is slog.LevelWarn.
	LogLevel slog.Leveler
}

// Cluster is a running cluster. The end of the test stops it.
type Cluster struct {
	// Directory has the layout that `quorate init` writes.
	Directory string
	// ClusterPath is the path of cluster.json, and Config its content.
	ClusterPath string
	Config      *cluster.Config
	// Nodes is indexed by node. Assigning an element makes the next StartNode use that directory.
	Nodes      []*deployment.NodeConfig
	Gateway    *deployment.GatewayConfig
	GatewayURL string
	Token      string
	Scenario   *scenario.Scenario

	t              testing.TB
	options        Options
	logger         *slog.Logger
	clock          simmodel.Clock
	nodes          []*task
	gateway        *task
	gatewayAddress string
}

// NewScenario returns a scenario of nodeCount nodes whose models never diverge, answer within
// 20 ms and write short rationales.
func NewScenario(nodeCount int) *scenario.Scenario {
	s := scenario.GetDefault()
	s.Models.RationaleBytes, s.Models.Defaults.Divergence = 500, 0
	s.Models.Defaults.Latency = scenario.Latency{Min: time.Millisecond, Median: 5 * time.Millisecond, P99: 20 * time.Millisecond, Max: 20 * time.Millisecond}
	if nodeCount == 4 {
		for index := range s.Models.Families {
			s.Models.Families[index].Temperatures = []float64{0.2}
		}
	}
	return s
}

// NewClaim returns a valid claim whose ID is unique to index.
func NewClaim(index int) *claim.Claim { return simmodel.GenerateClaim(1, uint64(index), 200) }

// Start returns once every node and the gateway are ready.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.NodeCount = cmp.Or(options.NodeCount, 4)
	require.Contains(t, []int{4, 13}, options.NodeCount, "Options.NodeCount")
	c := &Cluster{
		Directory: t.TempDir(), Scenario: NewScenario(options.NodeCount), t: t, options: options, clock: launch.NewClock(t.Context(), ""),
		logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: cmp.Or[slog.Leveler](options.LogLevel, slog.LevelWarn)})),
	}
	if options.ConfigureScenario != nil {
		options.ConfigureScenario(c.Scenario)
	}
	c.createDeployment()
	t.Cleanup(c.stopAll)
	for nodeIndex := range c.Nodes {
		c.StartNode(nodeIndex)
	}
	for nodeIndex := range c.Nodes {
		c.WaitUntilNodeReady(nodeIndex)
	}
	c.StartGateway()
	return c
}

func (c *Cluster) createDeployment() {
	options := launch.NewInitOptions(c.Scenario)
	nodePortCount := deployment.PortsPerNode * options.CommitteeCount * len(options.Replicas)
	lease, err := portlease.Acquire(nodePortCount + 1)
	require.NoError(c.t, err)
	c.t.Cleanup(lease.Release)
	options.BasePort, options.Policy, options.Expiry = lease.FirstPort, c.options.Policy, c.options.Expiry
	require.NoError(c.t, deployment.Init(c.Directory, options))
	c.rewriteClusterFiles()
	c.Nodes, err = deployment.LoadNodes(c.Directory)
	require.NoError(c.t, err)
	c.Gateway, err = deployment.LoadGateway(deployment.GetGatewayDirectory(c.Directory))
	require.NoError(c.t, err)
	c.nodes, c.gatewayAddress = make([]*task, len(c.Nodes)), lease.GetAddress(nodePortCount)
	c.ClusterPath, c.Config = deployment.GetClusterPath(c.Directory), c.Gateway.Cluster
	c.GatewayURL, c.Token = "http://"+c.gatewayAddress, c.Gateway.Token
}

// rewriteClusterFiles applies the options to every copy of cluster.json.
func (c *Cluster) rewriteClusterFiles() {
	config, err := cluster.Load(deployment.GetClusterPath(c.Directory))
	require.NoError(c.t, err)
	config.Simulated = !c.options.IsReal
	if c.options.ConfigureCluster != nil {
		c.options.ConfigureCluster(config)
	}
	content, err := config.Encode()
	require.NoError(c.t, err)
	paths, err := filepath.Glob(deployment.GetClusterPath(filepath.Join(c.Directory, "*")))
	require.NoError(c.t, err)
	for _, path := range append(paths, deployment.GetClusterPath(c.Directory)) {
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
}

// StartNode starts a stopped node. It does not wait, because a node becomes ready only with a quorum.
func (c *Cluster) StartNode(nodeIndex int) {
	c.t.Helper()
	require.Nil(c.t, c.nodes[nodeIndex], "node %d is running", nodeIndex)
	c.Nodes[nodeIndex].ColdStartWait = cmp.Or(c.options.ColdStartWait, time.Second)
	// Only a simulated cluster gets simulated models, so they are selected for a simulated copy.
	simulatedNode, simulatedCluster := *c.Nodes[nodeIndex], *c.Nodes[nodeIndex].Cluster
	simulatedNode.Cluster, simulatedCluster.Simulated = &simulatedCluster, true
	options, err := launch.NewNodeOptions(&simulatedNode, c.Scenario, c.clock)
	require.NoError(c.t, err)
	options.Config, options.Logger = c.Nodes[nodeIndex], c.logger
	if c.options.ConfigureNode != nil {
		c.options.ConfigureNode(nodeIndex, &options)
	}
	c.nodes[nodeIndex] = startTask(func(ctx context.Context) error { return migration.RunNode(ctx, options) })
}

// AddLearner adds a replica of family to committee 0 with session, and returns the index of its node, which is stopped.
func (c *Cluster) AddLearner(session *admin.Session, family string) (nodeIndex int) {
	c.t.Helper()
	lease, err := portlease.Acquire(deployment.PortsPerNode)
	require.NoError(c.t, err)
	c.t.Cleanup(lease.Release)
	nodeIndex = len(c.Nodes)
	directory := deployment.GetNodeDirectory(c.Directory, nodeIndex)
	added := admin.Replacement{OutputDirectory: directory, Address: lease.GetAddress(0), MetricsAddress: lease.GetAddress(1)}
	if c.options.IsReal {
		added.ModelSettings = []byte("{}")
	}
	_, _, err = session.AddReplica(c.t.Context(), added, family, 0.2)
	require.NoError(c.t, err)
	require.NoError(c.t, os.RemoveAll(filepath.Join(directory, deployment.ModelFileName)))
	config, err := deployment.LoadNode(directory)
	require.NoError(c.t, err)
	c.Nodes, c.nodes = append(c.Nodes, config), append(c.nodes, nil)
	return nodeIndex
}

// ChangeMembership repeats the command until the committee is ready for it.
func (c *Cluster) ChangeMembership(session *admin.Session, changes ...cluster.Change) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		_, err := session.ChangeMembership(c.t.Context(), 0, changes)
		assert.NoError(t, err)
	}, readyTimeout, 100*time.Millisecond)
}

// WaitUntilNodeReady returns once the node has recovered and answers clients.
func (c *Cluster) WaitUntilNodeReady(nodeIndex int) {
	c.t.Helper()
	require.NoError(c.t, c.nodes[nodeIndex].waitUntilReady(c.Nodes[nodeIndex].MetricsAddress), "node %d", nodeIndex)
}

// StopNode returns once the node has released its ports and its data directory.
func (c *Cluster) StopNode(nodeIndex int) {
	c.t.Helper()
	stopped := c.nodes[nodeIndex]
	c.nodes[nodeIndex] = nil
	require.NoError(c.t, stopped.stopTask(), "node %d", nodeIndex)
}

// GetDataDirectory returns the directory that holds the node's state.
func (c *Cluster) GetDataDirectory(nodeIndex int) string {
	return deployment.GetDataDirectory(c.Nodes[nodeIndex].Directory)
}

// WipeNode erases the state of a stopped node.
func (c *Cluster) WipeNode(nodeIndex int) {
	c.t.Helper()
	require.Nil(c.t, c.nodes[nodeIndex], "node %d is running", nodeIndex)
	require.NoError(c.t, os.RemoveAll(c.GetDataDirectory(nodeIndex)))
}

// StartGateway starts a stopped gateway and waits until it is ready.
func (c *Cluster) StartGateway() {
	c.t.Helper()
	require.Nil(c.t, c.gateway, "the gateway is running")
	c.gateway = startTask(func(ctx context.Context) error {
		return gateway.Run(ctx, c.Gateway, gateway.Options{ListenAddress: c.gatewayAddress, Logger: c.logger})
	})
	require.NoError(c.t, c.gateway.waitUntilReady(c.gatewayAddress), "gateway")
}

// StopGateway returns once the gateway has released its port.
func (c *Cluster) StopGateway() {
	c.t.Helper()
	stopped := c.gateway
	c.gateway = nil
	require.NoError(c.t, stopped.stopTask(), "gateway")
}

// NewClient returns a ready Go client with the gateway's key. The end of the test closes it.
func (c *Cluster) NewClient() *client.Client {
	c.t.Helper()
	connected, err := client.New(c.Config, c.Gateway.Key, client.Options{Logger: c.logger})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connected.Close() })
	ctx, cancel := context.WithTimeout(context.Background(), readyTimeout)
	defer cancel()
	require.NoError(c.t, connected.WaitReady(ctx))
	return connected
}

func (c *Cluster) stopAll() {
	err := c.gateway.stopTask()
	var group errgroup.Group
	for _, running := range c.nodes {
		group.Go(running.stopTask)
	}
	require.NoError(c.t, errors.Join(err, group.Wait()))
}
