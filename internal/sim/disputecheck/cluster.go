package main

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/localcluster/supervisor"
)

// The ports follow the base port. `quorate init` takes the first 26, and each added replica two from learnerPortOffset.
const (
	gatewayPortOffset, modelPortOffset, archiverPortOffset, learnerPortOffset = 26, 27, 28, 30
	maxSwapCount                                                              = 3
	portCount                                                                 = learnerPortOffset + 2*maxSwapCount
	retryInterval                                                             = 10 * time.Second
)

func (o options) formatAddress(portOffset int) string {
	return fmt.Sprintf("127.0.0.1:%d", o.basePort+portOffset)
}

type runningCluster struct {
	options
	models    *mockModels
	processes *supervisor.Cluster
	gateway   *api.Client
	// removed lists the replicas that a swap has removed.
	removed      []int
	restartCount int
}

func (c *runningCluster) getClusterDirectory() string { return filepath.Join(c.directory, "cluster") }

func (c *runningCluster) getTokenPath() string {
	return filepath.Join(deployment.GetGatewayDirectory(c.getClusterDirectory()), "token")
}

func (c *runningCluster) runCommand(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, c.executable, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("quorate %v: %w: %s", arguments, err, bytes.TrimSpace(output[max(0, len(output)-500):]))
	}
	return nil
}

func writeJSON(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

func (c *runningCluster) buildSettings(replica, model int) object {
	return object{
		"version": 1, "base_url": fmt.Sprintf("http://%s/%d", c.formatAddress(modelPortOffset), replica), "model": formatFamily(model),
		"prompt_version": "v1", "context_tokens": 128_000, "stream": model%2 == 0,
	}
}

func formatFamily(model int) string { return fmt.Sprintf("family-%d", modelFamilies[model]) }

// startProcesses calls fail if a process exits by itself.
func (c *runningCluster) startProcesses(ctx context.Context, fail func(error)) error {
	var families []object
	for model, family := range modelFamilies {
		if family == len(families) {
			families = append(families, object{"name": formatFamily(model), "settings": c.buildSettings(model, model), "temperatures": []float64{}})
		}
		families[family]["temperatures"] = append(families[family]["temperatures"].([]float64), float64(model)/10)
	}
	modelsPath, archivePath := filepath.Join(c.directory, "models.json"), filepath.Join(c.directory, "archive")
	archivePath, err := filepath.Abs(archivePath)
	if err != nil {
		return err
	}
	if err := writeJSON(modelsPath, object{"families": families}); err != nil {
		return err
	}
	if err := os.Mkdir(archivePath, 0o700); err != nil {
		return err
	}
	if err := c.runCommand(ctx, "init", c.getClusterDirectory(), "--models", modelsPath, "--base-port", strconv.Itoa(c.basePort), "--archive", "file://"+archivePath); err != nil {
		return err
	}
	for replica := range modelFamilies {
		if err := writeJSON(filepath.Join(deployment.GetNodeDirectory(c.getClusterDirectory(), replica), "model.json"), c.buildSettings(replica, replica)); err != nil {
			return err
		}
	}
	token, err := os.ReadFile(c.getTokenPath())
	if err != nil {
		return err
	}
	c.gateway = api.NewClient("http://"+c.formatAddress(gatewayPortOffset), string(bytes.TrimSpace(token)))
	c.processes = supervisor.New(supervisor.Options{Executable: c.executable, Directory: c.getClusterDirectory(), LogDirectory: filepath.Join(c.directory, "logs"), ReportExit: fail})
	if err := c.processes.StartNodes(ctx); err != nil {
		return err
	}
	if err := c.processes.StartGateway(ctx, c.formatAddress(gatewayPortOffset)); err != nil {
		return err
	}
	return c.processes.StartArchiver("--metrics", c.formatAddress(archiverPortOffset))
}

func (c *runningCluster) killProcesses() {
	if c.processes != nil {
		c.processes.Kill()
	}
}

// injectNodeFaults kills one voter at a time, and tries a swap after each restart. The cluster may refuse that for a while.
func (c *runningCluster) injectNodeFaults(ctx context.Context, endTime time.Time) error {
	random := rand.New(rand.NewPCG(c.seed, 2))
	voters, learner, replacedIndex := random.Perm(len(modelFamilies)), -1, 0
	for time.Now().Before(endTime) && delay.Sleep(ctx, 15*time.Second) {
		if learner < 0 && len(c.removed) < maxSwapCount && c.restartCount >= 3*len(c.removed) {
			var err error
			replacedIndex = random.IntN(len(voters))
			if learner, err = c.addLearner(ctx, voters[replacedIndex]); err != nil {
				return err
			}
		}
		if err := c.restartNode(ctx, drawElement(random, voters), time.Duration(1+random.IntN(12))*time.Second); err != nil {
			return err
		}
		if learner < 0 {
			continue
		}
		replaced := voters[replacedIndex]
		err := c.runCommand(ctx, "admin", "change-membership", deployment.GetAdminDirectory(c.getClusterDirectory()), "--promote", strconv.Itoa(learner), "--remove", strconv.Itoa(replaced))
		if slog.Info("swap", "removed", replaced, "promoted", learner, "error", err); err == nil {
			c.removed, voters[replacedIndex], learner = append(c.removed, replaced), learner, -1
			if err := c.processes.KillNode(replaced); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (c *runningCluster) restartNode(ctx context.Context, node int, downtime time.Duration) error {
	slog.Info("restart", "node", node, "downtime", downtime)
	c.models.recordKill(node)
	if err := c.processes.KillNode(node); err != nil {
		return err
	}
	delay.Sleep(ctx, downtime)
	c.restartCount++
	return c.processes.StartNode(node)
}

func (c *runningCluster) addLearner(ctx context.Context, replaced int) (int, error) {
	learner, model := c.models.addReplica(replaced)
	portOffset, settingsPath := learnerPortOffset+2*(learner-len(modelFamilies)), filepath.Join(c.directory, "learner-model.json")
	if err := writeJSON(settingsPath, c.buildSettings(learner, model)); err != nil {
		return 0, err
	}
	if err := c.runCommand(ctx, "admin", "add-replica", deployment.GetAdminDirectory(c.getClusterDirectory()), "--family", formatFamily(model), "--model", settingsPath,
		"--address", c.formatAddress(portOffset), "--metrics-address", c.formatAddress(portOffset+1), "--output", deployment.GetNodeDirectory(c.getClusterDirectory(), learner)); err != nil {
		return 0, err
	}
	return c.processes.StartAddedNode()
}

// retryAborts only logs a failure, because the command fails during an outage.
func (c *runningCluster) retryAborts(ctx context.Context) {
	err := c.runCommand(ctx, "retry", "--gateway", "http://"+c.formatAddress(gatewayPortOffset), "--token-file", c.getTokenPath(), "--retry-timeout", "20s")
	if err != nil {
		slog.Warn("retry failed", "error", err)
	}
}

func (c *runningCluster) repeatRetries(ctx context.Context, endTime time.Time) error {
	for time.Now().Before(endTime) && delay.Sleep(ctx, retryInterval) {
		c.retryAborts(ctx)
	}
	return ctx.Err()
}

// drainClaims retries the aborts until every claim is paid or queued, and that has not changed for stableDuration, or until deadline.
func (c *runningCluster) drainClaims(ctx context.Context, deadline time.Time) (*observation, error) {
	// A late ballot can still pay a queued claim.
	const stableDuration = 40 * time.Second
	var previous []string
	for changeTime, minEndTime := time.Now(), time.Now().Add(maxDissentFaultDuration); ; {
		c.retryAborts(ctx)
		delay.Sleep(ctx, retryInterval)
		observed, err := observeCluster(ctx, c.gateway)
		if err != nil && (ctx.Err() != nil || time.Now().After(deadline)) {
			return nil, err
		} else if err != nil {
			continue
		}
		outcomes := observed.listOutcomes(c.models.scripts)
		if !slices.Equal(outcomes, previous) {
			previous, changeTime = outcomes, time.Now()
		}
		isStable := !c.hasFaults || time.Since(changeTime) >= stableDuration && time.Now().After(minEndTime)
		if isStable && !slices.Contains(outcomes, outcomeUnsettled) || time.Now().After(deadline) {
			return observed, nil
		}
	}
}
