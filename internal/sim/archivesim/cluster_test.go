package archivesim

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/localcluster/launch"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/memorynet"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	evictionDelay = 4 * time.Second
	evidenceDelay = time.Second
	claimExpiry   = 3 * time.Second
	basePort      = 7000
)

// process is a node or an archiver.
type process struct {
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func startProcess(run func(context.Context)) *process {
	ctx, cancel := context.WithCancel(context.Background())
	started := &process{cancel: cancel}
	started.running.Go(func() { run(ctx) })
	return started
}

// stopProcess does nothing if p is nil.
func (p *process) stopProcess() {
	if p != nil {
		p.cancel()
		p.running.Wait()
	}
}

// member is a replica of the current membership.
type member struct {
	config *deployment.NodeConfig
	isLiar bool
	// process is nil while the node is stopped.
	process *process
	// A call of the model that begins while stallsNewCalls is set lasts until holdsStalledCalls is cleared.
	stallsNewCalls, holdsStalledCalls atomic.Bool
}

func (m *member) setModelStalled(isStalled bool) {
	m.stallsNewCalls.Store(isStalled)
	m.holdsStalledCalls.Store(isStalled)
}

type stallingModel struct {
	model.Model
	*member
}

func (m stallingModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	for isStalled := m.stallsNewCalls.Load(); isStalled && m.holdsStalledCalls.Load(); {
		if !delay.Sleep(ctx, time.Second) {
			return model.Reply{}, ctx.Err()
		}
	}
	return m.Model.Ask(ctx, call)
}

// simulatedCluster runs the processes of one committee. Only the test's goroutine may call its methods.
type simulatedCluster struct {
	t         *testing.T
	logger    *slog.Logger
	directory string
	config    *cluster.Config
	scenario  *scenario.Scenario
	startTime time.Time
	members   []*member
	// client saves its checkpoints as a gateway does.
	client *client.Client
	// storesByURL maps a URL to its *memoryStore.
	storesByURL sync.Map

	archivers           []*process
	remainingWriteCount atomic.Int64
}

// startCluster gives the replicas of liars their behavior. Each of them also reports that it has verified the whole archive.
func (c *simulatedCluster) startCluster(nodeCount int, liars []scenario.Adversary, urls []string) {
	network := memorynet.New(c.t)
	transport.ReplaceTCP(func(address string) (net.Listener, error) { return network.Listen(address), nil }, network.Dial)
	bucket.ReplaceOpener(c.openBucket)
	c.directory, c.scenario, c.startTime = c.t.TempDir(), testcluster.NewScenario(nodeCount), time.Now()
	c.scenario.Adversaries = liars
	options := launch.NewInitOptions(c.scenario)
	options.BasePort, options.Archives = basePort, urls
	require.NoError(c.t, deployment.Init(c.directory, options))
	configs, err := deployment.LoadNodes(c.directory)
	require.NoError(c.t, err)
	c.t.Cleanup(c.stopCluster)
	for _, config := range configs {
		isLiar := slices.ContainsFunc(liars, func(liar scenario.Adversary) bool { return slices.Contains(liar.Replicas, config.Replica) })
		c.members = append(c.members, &member{config: config, isLiar: isLiar})
	}
	c.config = configs[0].Cluster
	c.startNodes()
	c.client = c.openClient(deployment.GetGatewayDirectory(c.directory))
}

func (c *simulatedCluster) stopCluster() {
	c.stopArchivers()
	if c.client != nil {
		assert.NoError(c.t, c.client.Close())
	}
	c.stopNodes()
	// The bubble must outlast the timeouts of the closed connections.
	time.Sleep(time.Minute)
}

func (c *simulatedCluster) openBucket(url string) (bucket.Bucket, error) {
	if store, exists := c.storesByURL.Load(url); exists {
		return store.(*memoryStore), nil
	}
	return nil, fmt.Errorf("no store has the URL %q", url)
}

func (c *simulatedCluster) openClient(epochDirectory string) *client.Client {
	gateway, err := deployment.LoadGateway(deployment.GetGatewayDirectory(c.directory))
	require.NoError(c.t, err)
	opened, err := client.New(c.config, gateway.Key, client.Options{EpochDirectory: epochDirectory, Logger: c.logger})
	require.NoError(c.t, err)
	return opened
}

// runCommand runs an admin command in a session of its own.
func (c *simulatedCluster) runCommand(timeout time.Duration, command func(context.Context, *admin.Session) error) error {
	session, err := admin.Open(deployment.GetAdminDirectory(c.directory), c.logger)
	require.NoError(c.t, err)
	defer session.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	return command(ctx, session)
}

// startNodes starts those that are stopped.
func (c *simulatedCluster) startNodes() {
	for _, m := range c.members {
		if m.process != nil {
			continue
		}
		m.config.MetricsAddress, m.config.ColdStartWait, m.config.Expiry, m.config.EvictionDelay = "", time.Second, claimExpiry, evictionDelay
		options, err := launch.NewNodeOptions(m.config, c.scenario, func() time.Duration { return time.Since(c.startTime) })
		require.NoError(c.t, err)
		options.Logger, options.Model = c.logger, stallingModel{options.Model, m}
		options.OpenReplica = func(config replica.Config, store kv.LoggedStore) (node.Replica, error) {
			config.Ledger.SnapshotInterval, config.Consensus.GarbageDepth = 10, 12
			opened, err := replica.Open(config, store, 0)
			if m.isLiar {
				return lyingReplica{opened}, err
			}
			return opened, err
		}
		m.process = startProcess(func(ctx context.Context) {
			assert.NoError(c.t, node.Run(ctx, options), "replica %d", m.config.Replica)
		})
	}
}

func (c *simulatedCluster) stopNodes() {
	for _, m := range c.members {
		m.stopNode()
	}
}

func (m *member) stopNode() {
	m.process.stopProcess()
	m.process = nil
}

// killNode stops the node and undoes what it has written during its shutdown. Files keep their inodes, which tell a node that its disk is no copy.
func (c *simulatedCluster) killNode(m *member) {
	readFiles := func() map[string][]byte {
		files := map[string][]byte{}
		require.NoError(c.t, filepath.WalkDir(m.config.Directory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				files[path], err = os.ReadFile(path)
			}
			return err
		}))
		return files
	}
	synctest.Wait()
	image := readFiles()
	m.stopNode()
	for path := range readFiles() {
		if _, existed := image[path]; !existed {
			require.NoError(c.t, os.Remove(path))
		}
	}
	for path, content := range image {
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
}

func (c *simulatedCluster) wipeNode(m *member) {
	m.stopNode()
	require.NoError(c.t, os.RemoveAll(deployment.GetDataDirectory(m.config.Directory)))
}

// startArchivers does nothing while archivers run.
func (c *simulatedCluster) startArchivers(archiverCount int) {
	for len(c.archivers) < archiverCount {
		c.remainingWriteCount.Store(math.MaxInt64)
		source := c.openClient(deployment.GetGatewayDirectory(c.directory))
		c.archivers = append(c.archivers, startProcess(func(ctx context.Context) {
			defer source.Close()
			archiver.Run(ctx, archiver.Options{Config: c.config, Source: source, Logger: c.logger, EvidenceDelay: evidenceDelay, OpenBucket: func(url string) (bucket.Bucket, error) {
				objects, err := c.openBucket(url)
				return crashingBucket{objects, &c.remainingWriteCount}, err
			}})
		}))
	}
}

func (c *simulatedCluster) stopArchivers() {
	for _, running := range c.archivers {
		running.stopProcess()
	}
	c.archivers = nil
}

func (c *simulatedCluster) listHonestMembers() []*member {
	return slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m.isLiar })
}

// listHonestHealth returns the last report of each honest member, or a zero one.
func (c *simulatedCluster) listHonestHealth() (reports []client.NodeHealth) {
	byReplica := map[int]client.NodeHealth{}
	for _, report := range c.client.ListNodeHealth()[0] {
		byReplica[report.Index] = report
	}
	for _, m := range c.listHonestMembers() {
		reports = append(reports, byReplica[m.config.Replica])
	}
	return reports
}
