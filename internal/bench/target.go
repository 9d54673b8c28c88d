package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/bench/faultproxy"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/localcluster/launch"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
	"github.com/lorvane/quorate/internal/localcluster/supervisor"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

const startTimeout = 60 * time.Second

// target is the cluster under test.
type target struct {
	config *cluster.Config
	policy *checker.Policy
	nodes  []monitoredNode
	// client reads back after the run, and service carries the load.
	client  *client.Client
	service service
	// children runs the nodes of a temporary cluster, and the gateway of any cluster.
	children *supervisor.Cluster
	// network is nil unless the scenario has a network event.
	network       *faultproxy.Network
	workDirectory string
	cleanups      []func()

	mutex           sync.Mutex
	unexpectedExits []error
}

func openTarget(ctx context.Context, options Options) (*target, error) {
	if options.Via != ViaClient && options.Via != ViaHTTP && options.Via != ViaHTTPS {
		return nil, fmt.Errorf("--via is %q; it must be %s, %s or %s", options.Via, ViaClient, ViaHTTP, ViaHTTPS)
	}
	if options.ClusterDirectory != "" && (options.PreloadCount > 0 || len(options.Archives) > 0 || options.UsesHTTPSModels) {
		return nil, errors.New("--preload, --archive and --https-models apply only to a temporary cluster, not to --cluster")
	}
	t := &target{}
	if err := t.openCluster(ctx, options); err != nil {
		t.closeCluster()
		return nil, err
	}
	return t, nil
}

func (t *target) openCluster(ctx context.Context, options Options) error {
	if err := t.createWorkDirectory(options); err != nil {
		return err
	}
	directory := options.ClusterDirectory
	if directory == "" {
		directory = t.workDirectory
		if err := t.createCluster(options.Scenario, options.Archives); err != nil {
			return err
		}
	} else if slices.ContainsFunc(options.Scenario.Events, isFault) {
		return errors.New("with --cluster, the scenario may have only burst, set_rate and set_family events")
	}
	if options.PreloadCount > 0 {
		if err := t.preloadNodes(ctx, options); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("the timeout of %s expired", startTimeout))
	defer cancel()
	gateway, err := deployment.LoadGateway(deployment.GetGatewayDirectory(directory))
	if err != nil {
		return err
	}
	t.config, t.nodes = gateway.Cluster, listMonitoredNodes(directory, gateway.Cluster)
	if err := launch.CheckScenario(t.config, options.Scenario); err != nil {
		return err
	}
	if t.policy, err = checker.ParsePolicy(t.config.Policy); err != nil {
		return err
	}
	scenarioArguments := []string{
		"--scenario", options.ScenarioPath, "--seed", strconv.FormatUint(options.Scenario.Seed, 10), "--load-start-file", t.getLoadStartPath(),
	}
	t.children = supervisor.New(supervisor.Options{
		Executable:    options.Executable,
		Directory:     directory,
		NodeArguments: scenarioArguments,
		LogDirectory:  filepath.Join(t.workDirectory, "logs"),
		ReportExit:    t.recordExit,
	})
	t.cleanups = append(t.cleanups, t.children.Kill)
	if options.UsesHTTPSModels {
		if err := t.startModelServer(options.Scenario, scenarioArguments); err != nil {
			return err
		}
	}
	if options.ClusterDirectory == "" {
		if err := t.children.StartNodes(ctx); err != nil {
			return err
		}
		options.Logger.Info("cluster ready", "nodes", len(t.nodes), "directory", directory, "first_metrics_address", t.nodes[0].metricsAddress)
	}
	return t.connectClients(ctx, gateway, options)
}

func (t *target) createWorkDirectory(options Options) (err error) {
	if options.DataDirectory != "" {
		if err := os.MkdirAll(options.DataDirectory, 0o755); err != nil {
			return err
		}
	}
	if t.workDirectory, err = os.MkdirTemp(options.DataDirectory, "quorate-bench-"); err != nil {
		return err
	}
	if !options.KeepData {
		t.cleanups = append(t.cleanups, func() { _ = os.RemoveAll(t.workDirectory) })
	}
	return nil
}

func (t *target) acquirePorts(portCount int) (*portlease.Lease, error) {
	lease, err := portlease.Acquire(portCount)
	if err == nil {
		t.cleanups = append(t.cleanups, lease.Release)
	}
	return lease, err
}

func (t *target) createCluster(s *scenario.Scenario, archives []string) error {
	options := launch.NewInitOptions(s)
	nodeCount := s.Committees * len(options.Replicas)
	lease, err := t.acquirePorts(deployment.PortsPerNode * nodeCount)
	if err != nil {
		return err
	}
	options.BasePort, options.Archives = lease.FirstPort, t.resolveArchives(archives)
	if slices.ContainsFunc(s.Events, isNetworkFault) {
		t.network = faultproxy.New(nodeCount)
		t.cleanups = append(t.cleanups, t.network.Close)
		options.RoutePeer = t.network.AddRoute
	}
	return deployment.Init(t.workDirectory, options)
}

func (t *target) connectClients(ctx context.Context, gateway *deployment.GatewayConfig, options Options) (err error) {
	if t.client, err = client.New(t.config, gateway.Key, client.Options{Logger: options.Logger}); err != nil {
		return err
	}
	t.cleanups = append(t.cleanups, func() { _ = t.client.Close() })
	if err := t.client.WaitReady(ctx); err != nil {
		return err
	}
	if options.Via == ViaClient {
		t.service = clientService{t.client}
		return nil
	}
	lease, err := t.acquirePorts(1)
	if err != nil {
		return err
	}
	if options.Via == ViaHTTPS {
		return t.startTLSGateway(ctx, lease.GetAddress(0), gateway.Token)
	}
	t.service = httpService{api.NewClient("http://"+lease.GetAddress(0), gateway.Token)}
	return t.children.StartGateway(ctx, lease.GetAddress(0))
}

// listMonitoredNodes returns the nodes whose metrics are reachable from this machine, or nil
// unless all are.
func listMonitoredNodes(directory string, config *cluster.Config) []monitoredNode {
	configs, err := deployment.LoadNodes(directory)
	if err != nil {
		return nil
	}
	var nodes []monitoredNode
	for _, node := range configs {
		nodeHost, _, _ := net.SplitHostPort(config.Committees[node.Committee].Replicas[node.Replica].Address)
		metricsHost, metricsPort, _ := net.SplitHostPort(node.MetricsAddress)
		switch metricsIP := net.ParseIP(metricsHost); {
		case metricsHost == "" || metricsIP.IsUnspecified():
			metricsHost = nodeHost
		case metricsIP.IsLoopback() && !net.ParseIP(nodeHost).IsLoopback():
			return nil
		}
		nodes = append(nodes, monitoredNode{net.JoinHostPort(metricsHost, metricsPort), deployment.GetDataDirectory(node.Directory)})
	}
	return nodes
}

func (t *target) getLoadStartPath() string { return filepath.Join(t.workDirectory, "load-start") }

func (t *target) announceLoadStart(start time.Time) error {
	return launch.WriteLoadStart(t.getLoadStartPath(), start)
}

func (t *target) recordExit(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unexpectedExits = append(t.unexpectedExits, err)
}

func (t *target) getUnexpectedExits() []error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.unexpectedExits)
}

func (t *target) closeCluster() {
	for _, cleanup := range slices.Backward(t.cleanups) {
		cleanup()
	}
}
