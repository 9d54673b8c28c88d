package supervisor

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
)

// Options describes the children of a Cluster.
type Options struct {
	// Executable is the path of the quorate binary.
	Executable string
	// Directory holds the deployment.
	Directory string
	// CommonArguments are appended to the command line of every child, and NodeArguments to
	// that of every node.
	CommonArguments, NodeArguments []string
	// LogDirectory receives one log file for each child. If it is empty, children log to the
	// supervisor's standard error.
	LogDirectory string
	// ReportExit is called, on another goroutine, when a child exits by itself.
	ReportExit func(error)
}

// Cluster controls the child processes of one deployment. Calls for different nodes may be
// concurrent.
type Cluster struct {
	options Options
	configs []*deployment.NodeConfig
	// nodes has nil for a node whose key is not in the membership.
	nodes                          []*process
	gateway, archiver, modelServer *process
	// environmentOverrides replaces variables of the supervisor in every child.
	environmentOverrides []string
}

// New starts nothing. The caller calls Stop or Kill, also after a failed start.
func New(options Options) *Cluster { return &Cluster{options: options} }

// StartAll starts every node, an archiver and a gateway on address, and returns once all are ready. Nodes whose
// directories were copied become ready only after the gateway has shown its checkpoint.
func (c *Cluster) StartAll(ctx context.Context, address string) error {
	if err := c.launchNodes(); err != nil {
		return err
	}
	if err := c.LaunchGateway(address); err != nil {
		return err
	}
	if err := c.waitForNodes(ctx, append(slices.Clip(c.nodes), c.gateway)); err != nil {
		return err
	}
	if err := waitUntilReady(ctx, address, "gateway", []*process{c.gateway}); err != nil {
		return err
	}
	return c.StartArchiver()
}

// StartArchiver starts an archiver with further arguments, and does not wait for it.
func (c *Cluster) StartArchiver(arguments ...string) (err error) {
	c.archiver, err = c.startChild("archiver", nil, append([]string{"archiver", deployment.GetGatewayDirectory(c.options.Directory)}, arguments...)...)
	return err
}

// StartModelServer starts `quorate sim serve` with further arguments, and does not wait for it.
// Children that start later also trust the certificates in the directory of certificatePath.
func (c *Cluster) StartModelServer(certificatePath, keyPath string, arguments ...string) (err error) {
	c.environmentOverrides = []string{"SSL_CERT_DIR=" + filepath.Dir(certificatePath)}
	c.modelServer, err = c.startChild("models", nil, append([]string{"sim", "serve", "--tls-certificate", certificatePath, "--tls-key", keyPath}, arguments...)...)
	return err
}

// StartNodes starts every node of the deployment and returns once all are ready.
func (c *Cluster) StartNodes(ctx context.Context) error {
	if err := c.launchNodes(); err != nil {
		return err
	}
	return c.waitForNodes(ctx, c.nodes)
}

func (c *Cluster) launchNodes() (err error) {
	if c.configs, err = deployment.LoadNodes(c.options.Directory); err != nil {
		return err
	}
	added, err := deployment.LoadAddedNodes(c.options.Directory, len(c.configs))
	if err != nil {
		return err
	}
	c.configs = append(c.configs, added...)
	members, err := listMembers(c.configs)
	if err != nil {
		return err
	}
	// Checking first also ensures that no other program answers the readiness probes.
	for _, node := range members {
		for _, address := range []string{c.configs[node].ListenAddress, c.configs[node].MetricsAddress} {
			if err := portlease.CheckAddress(address); err != nil {
				return fmt.Errorf("node %d cannot start: %w", node, err)
			}
		}
	}
	c.nodes = make([]*process, len(c.configs))
	for _, node := range members {
		if err := c.StartNode(node); err != nil {
			return err
		}
	}
	return nil
}

// waitForNodes fails if one of required exits.
func (c *Cluster) waitForNodes(ctx context.Context, required []*process) error {
	for node, config := range c.configs {
		if c.nodes[node] == nil {
			continue
		}
		if err := waitUntilReady(ctx, config.MetricsAddress, c.nodes[node].name, required); err != nil {
			return err
		}
	}
	return nil
}

// StartGateway starts a gateway on address and returns once it is ready.
func (c *Cluster) StartGateway(ctx context.Context, address string) error {
	if err := c.LaunchGateway(address); err != nil {
		return err
	}
	return waitUntilReady(ctx, address, "gateway", []*process{c.gateway})
}

// LaunchGateway starts a gateway on address with further arguments, and does not wait for it.
func (c *Cluster) LaunchGateway(address string, arguments ...string) (err error) {
	if err := portlease.CheckAddress(address); err != nil {
		return fmt.Errorf("the gateway cannot start: %w", err)
	}
	c.gateway, err = c.startChild("gateway", nil, append([]string{"gateway", deployment.GetGatewayDirectory(c.options.Directory), "--listen", address}, arguments...)...)
	return err
}

// CountNodes returns the number of nodes that have been started.
func (c *Cluster) CountNodes() int {
	return len(slices.DeleteFunc(slices.Clone(c.nodes), func(child *process) bool { return child == nil }))
}

// sharedMachineMemoryLimit keeps each node from taking the share of a node that has the machine to itself.
const sharedMachineMemoryLimit = "GOMEMLIMIT=1750MiB"

func (c *Cluster) startChild(name string, environment []string, arguments ...string) (*process, error) {
	var logPath string
	if c.options.LogDirectory != "" {
		if err := os.MkdirAll(c.options.LogDirectory, 0o700); err != nil {
			return nil, err
		}
		logPath = filepath.Join(c.options.LogDirectory, name+".log")
	}
	command := exec.Command(c.options.Executable, append(arguments, c.options.CommonArguments...)...)
	// A later entry wins, so the supervisor's own environment overrides these defaults.
	command.Env = slices.Concat(environment, command.Environ(), c.environmentOverrides)
	return startProcess(name, logPath, command, c.options.ReportExit)
}

// StartNode starts a stopped node and does not wait for it.
func (c *Cluster) StartNode(node int) error {
	if c.IsRunning(node) {
		return fmt.Errorf("node %d is already running", node)
	}
	arguments := append([]string{"node", c.configs[node].Directory}, c.options.NodeArguments...)
	// A runtime that assumes it has every core spins and collects garbage on those of other nodes.
	coreCount := runtime.GOMAXPROCS(0)
	environment := []string{fmt.Sprintf("GOMAXPROCS=%d", min(coreCount, max(2, 2*coreCount/len(c.nodes)))), sharedMachineMemoryLimit}
	var err error
	c.nodes[node], err = c.startChild(fmt.Sprintf("node-%d", node), environment, arguments...)
	return err
}

// StartAddedNode starts the node of the next node directory, which add-replica has written, and returns its number.
// It does not wait for the node, and must not be concurrent with another call.
func (c *Cluster) StartAddedNode() (node int, err error) {
	node = len(c.configs)
	config, err := deployment.LoadNode(deployment.GetNodeDirectory(c.options.Directory, node))
	if err != nil {
		return 0, err
	}
	c.configs, c.nodes = append(c.configs, config), append(c.nodes, nil)
	return node, c.StartNode(node)
}

// IsRunning reports whether the node's process exists. A paused node is running.
func (c *Cluster) IsRunning(node int) bool { return c.nodes[node].isRunning() }

// KillNode sends SIGKILL and waits for the node to exit.
func (c *Cluster) KillNode(node int) error {
	c.nodes[node].killChild()
	return nil
}

// PauseNode sends SIGSTOP.
func (c *Cluster) PauseNode(node int) error {
	if !c.IsRunning(node) {
		return fmt.Errorf("node %d cannot be paused: it is not running", node)
	}
	return c.nodes[node].pauseChild()
}

// ResumeNode sends SIGCONT.
func (c *Cluster) ResumeNode(node int) error {
	if !c.IsRunning(node) {
		return fmt.Errorf("node %d cannot be resumed: it is not running", node)
	}
	return c.nodes[node].resumeChild()
}

// Stop shuts down the gateway, the archiver and then all nodes gracefully.
func (c *Cluster) Stop() {
	c.gateway.stopChild()
	c.archiver.stopChild()
	var group sync.WaitGroup
	for _, node := range c.nodes {
		group.Go(node.stopChild)
	}
	group.Wait()
	c.modelServer.stopChild()
}

// Kill ends every child with SIGKILL.
func (c *Cluster) Kill() {
	var group sync.WaitGroup
	for _, child := range append([]*process{c.gateway, c.archiver, c.modelServer}, c.nodes...) {
		group.Go(child.killChild)
	}
	group.Wait()
}
