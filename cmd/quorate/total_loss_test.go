package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/localcluster/launch"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testbucket"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

var lossCount = flag.Int("losses", 2, "number of times that TestLossOfAllDisksKeepsEveryPayment destroys all disks")

const (
	// payingNodeVariable names the directory for runPayingNode.
	payingNodeVariable = "QUORATE_TEST_PAYING_NODE"
	lossNodeCount      = 13
	archiverName       = "archiver"
)

// runPayingNode is `quorate node` with simulated models in a cluster that is not simulated, so that its feed has payments.
func runPayingNode(directory string) error {
	config, err := deployment.LoadNode(directory)
	if err != nil {
		return err
	}
	simulatedNode, simulatedCluster := *config, *config.Cluster
	simulatedNode.Cluster, simulatedCluster.Simulated = &simulatedCluster, true
	options, err := launch.NewNodeOptions(&simulatedNode, testcluster.NewScenario(lossNodeCount), launch.NewClock(context.Background(), ""))
	if err != nil {
		return err
	}
	options.Config = config
	return node.Run(context.Background(), options)
}

// payingCluster has 13 nodes, a gateway and an archiver, and records what its clients receive.
type payingCluster struct {
	*restoredCluster
	nodeNames []string
	token     string

	mutex        sync.Mutex
	nextIndex    int
	certificates []verify.Result
	payments     []client.Payment
	// keptSizes holds, for each generation, the number of records that it has kept of the previous one.
	keptSizes map[uint32]uint64
}

func startPayingCluster(t *testing.T) *payingCluster {
	// The gateway has the last port of a small cluster, so the nodes follow that.
	ports, err := portlease.Acquire(smallPortCount + deployment.PortsPerNode*lossNodeCount)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	local := &localCluster{t: t, directory: t.TempDir(), ports: ports}
	c := &payingCluster{restoredCluster: &restoredCluster{localCluster: local, processes: map[string]*exec.Cmd{}}, keptSizes: map[uint32]uint64{}}
	t.Cleanup(c.killAll)
	options := launch.NewInitOptions(testcluster.NewScenario(lossNodeCount))
	options.BasePort, options.Archives = ports.FirstPort+smallPortCount, []string{testbucket.NewURL(t)}
	require.NoError(t, deployment.Init(c.directory, options))
	config, err := cluster.Load(deployment.GetClusterPath(c.directory))
	require.NoError(t, err)
	config.Simulated = false
	content, err := config.Encode()
	require.NoError(t, err)
	paths, err := filepath.Glob(deployment.GetClusterPath(c.getPath("*")))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	token, err := os.ReadFile(c.getPath("gateway/token"))
	require.NoError(t, err)
	c.token = strings.TrimSpace(string(token))
	for index := range lossNodeCount {
		c.nodeNames = append(c.nodeNames, fmt.Sprint("node-", index))
	}
	c.startMissingProcesses()
	c.waitUntilReady(append(c.nodeNames, gatewayName)...)
	return c
}

func (c *payingCluster) startMissingProcesses() {
	for _, name := range append(c.nodeNames, archiverName, gatewayName) {
		if c.processes[name] != nil {
			continue
		} else if name == gatewayName {
			c.startProcesses(name)
			continue
		}
		process := newProcess(c.t, archiverName, c.getPath(gatewayName))
		if name != archiverName {
			process.Env = append(process.Env, payingNodeVariable+"="+c.getPath(name))
		}
		c.processes[name], process.Stderr = process, c.t.Output()
		require.NoError(c.t, process.Start())
	}
}

// tryRequest reports whether the gateway has answered 200. A request with a body is a POST.
func (c *payingCluster) tryRequest(ctx context.Context, path string, body []byte, response any) (isAnswered bool, text string) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, _ := http.NewRequestWithContext(ctx, method, "http://"+c.getGatewayAddress()+path, bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+c.token)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return false, err.Error()
	}
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	return err == nil && reply.StatusCode == http.StatusOK && assert.NoError(c.t, json.Unmarshal(content, response)), string(content)
}

// submitClaims sends new claims, and often a recent one again, until ctx ends.
func (c *payingCluster) submitClaims(ctx context.Context) {
	for ctx.Err() == nil {
		c.mutex.Lock()
		index := c.nextIndex
		if rand.N(3) == 0 {
			index = max(0, index-rand.N(200))
		} else {
			c.nextIndex++
		}
		c.mutex.Unlock()
		var result verify.Result
		for isAnswered := false; !isAnswered; {
			if isAnswered, _ = c.tryRequest(ctx, "/v1/claims", testcluster.NewClaim(index).Encode(), &result); !isAnswered && !delay.Sleep(ctx, 200*time.Millisecond) {
				return
			}
		}
		c.mutex.Lock()
		c.certificates = append(c.certificates, result)
		c.mutex.Unlock()
	}
}

// followPayments keeps one cursor through all losses.
func (c *payingCluster) followPayments(ctx context.Context) {
	for cursor := ""; delay.Sleep(ctx, 20*time.Millisecond); {
		var page client.PaymentPage
		isAnswered, text := c.tryRequest(ctx, "/v1/payments?after="+cursor, nil, &page)
		if assert.NotContains(c.t, text, "invalid_cursor") && isAnswered {
			c.mutex.Lock()
			c.payments, cursor = append(c.payments, page.Payments...), page.Cursor
			c.mutex.Unlock()
		}
	}
}

func (c *payingCluster) countPayments() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.payments)
}

// destroyDisks kills all nodes at once. With losesMachines, their other state and the other processes are lost too.
func (c *payingCluster) destroyDisks(losesMachines bool) {
	victims := c.nodeNames
	if losesMachines {
		victims = append([]string{archiverName, gatewayName}, victims...)
	}
	for _, name := range victims {
		require.NoError(c.t, c.processes[name].Process.Kill())
	}
	for _, name := range victims {
		c.killProcess(name)
	}
	for _, name := range c.nodeNames {
		require.NoError(c.t, os.RemoveAll(c.getDataPath(name)))
		if losesMachines {
			require.NoError(c.t, os.RemoveAll(c.getPath(filepath.Join(name, deployment.NodeTrustedCheckpointFileName))))
			require.NoError(c.t, os.RemoveAll(c.getPath(filepath.Join(name, deployment.EndorsedLossFileName))))
		}
	}
}

// restoreFromArchive follows the runbook, and describes the loss.
func (c *payingCluster) restoreFromArchive() (description string) {
	for _, name := range c.nodeNames {
		requireProcessSuccess(c.t, "restore", c.getPath(name))
	}
	c.startMissingProcesses()
	c.waitForReadiness("^200|^503 halted", c.nodeNames...)
	output := requireProcessSuccess(c.t, c.getAcceptLossArguments()...)
	c.waitUntilReady(append(c.nodeNames, gatewayName)...)
	requireProcessSuccess(c.t, archiverName, "take-over", c.getPath(gatewayName))
	match := regexp.MustCompile(`log generation (\d+) keeps the first (\d+) records`).FindStringSubmatch(output)
	if match == nil {
		return "no loss"
	}
	generation, _ := strconv.ParseUint(match[1], 10, 32)
	keptSize, _ := strconv.ParseUint(match[2], 10, 64)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.keptSizes[uint32(generation)] = keptSize
	voidTimes := map[uint64]time.Time{}
	var first, last time.Time
	for _, result := range c.certificates {
		if decided := result.Decision.Time; getGeneration(c.t, result) == uint32(generation-1) && result.Certificate.Index >= keptSize {
			if voidTimes[result.Certificate.Index] = decided; first.IsZero() || decided.Before(first) {
				first = decided
			}
			if decided.After(last) {
				last = decided
			}
		}
	}
	return fmt.Sprintf("kept %d records, voided %d certificates that span %v", keptSize, len(voidTimes), last.Sub(first))
}

func getGeneration(t *testing.T, result verify.Result) uint32 {
	certified, err := checkpoint.ParseUnverified([]byte(result.Certificate.Checkpoint))
	require.NoError(t, err)
	return certified.Generation
}

// requireOneCertificatePerClaim ignores the certificates that an accepted loss has voided, except against those of their own generation.
func (c *payingCluster) requireOneCertificatePerClaim() {
	records := map[string]string{}
	for _, result := range c.certificates {
		generation, key := getGeneration(c.t, result), result.Decision.ClaimID
		if keptSize, hasEnded := c.keptSizes[generation+1]; hasEnded && result.Certificate.Index >= keptSize {
			key = fmt.Sprint(key, " in generation ", generation)
		}
		actual := fmt.Sprintf("%d %s", result.Certificate.Index, result.Certificate.Record)
		if expected, found := records[key]; found {
			require.Equal(c.t, expected, actual, key)
		}
		records[key] = actual
	}
}

// requireShownPayments reads the feed from its start.
func (c *payingCluster) requireShownPayments() {
	isPaid := map[string]bool{}
	for cursor, expected := "", c.payments; len(expected) > 0; {
		var page client.PaymentPage
		c.requestJSON("/v1/payments?after="+cursor, "", &page)
		require.NotEqual(c.t, cursor, page.Cursor, "the feed lacks %d payments", len(expected))
		for position, actual := range page.Payments[:min(len(page.Payments), len(expected))] {
			require.Equal(c.t, string(expected[position].Certificate.Record), string(actual.Certificate.Record))
			require.False(c.t, isPaid[actual.ClaimID], actual.ClaimID)
			isPaid[actual.ClaimID] = true
		}
		cursor, expected = page.Cursor, expected[min(len(page.Payments), len(expected)):]
	}
}

// measureLostEvidence verifies the archive, and returns the longest time between a kept decision without evidence and its loss.
func (c *payingCluster) measureLostEvidence() (longest time.Duration) {
	config, err := cluster.Load(deployment.GetClusterPath(c.getPath(gatewayName)))
	require.NoError(c.t, err)
	objects, err := bucket.Open(config.Archives[0])
	require.NoError(c.t, err)
	var view *archive.View
	require.Eventually(c.t, func() bool {
		if view, err = archive.OpenNewestView(c.t.Context(), objects, config, 0); err != nil {
			return false
		}
		next, _ := archive.ReadCursor(c.t.Context(), objects, 0, view.Generation, archive.CompleteCursor)
		return next >= view.Checkpoint.Size
	}, 2*time.Minute, 100*time.Millisecond)
	_, err = view.VerifyEvidence(c.t.Context())
	require.NoError(c.t, err)
	var firstLostTime time.Time
	for first := uint64(0); first < view.Checkpoint.Size; first += archive.BundleSize {
		bundle, err := view.ReadBundle(c.t.Context(), first)
		require.NoError(c.t, err)
		pack, err := archive.NewEvidenceReader(objects, 0).OpenPack(c.t.Context(), first)
		require.NoError(c.t, err)
		for offset, encoded := range bundle.Records {
			index := first + uint64(offset)
			entry, err := record.Decode(encoded)
			require.NoError(c.t, err)
			if firstLostTime.IsZero() && pack.Slots[index].Absence == archive.Lost {
				firstLostTime = entry.GetTime()
			}
			if !firstLostTime.IsZero() && slices.Contains(slices.Collect(maps.Values(c.keptSizes)), index+1) {
				longest, firstLostTime = max(longest, entry.GetTime().Sub(firstLostTime)), time.Time{}
			}
		}
	}
	require.Zero(c.t, firstLostTime, "a decision after the last loss lacks its evidence")
	return longest
}

func TestLossOfAllDisksKeepsEveryPayment(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startPayingCluster(t)
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() { c.followPayments(ctx) })
	for range 32 {
		load.Go(func() { c.submitClaims(ctx) })
	}
	waitForPayments := func() {
		paymentCount := c.countPayments()
		require.Eventually(t, func() bool { return c.countPayments() > paymentCount }, time.Minute, 10*time.Millisecond)
	}
	for lossIndex := range *lossCount {
		waitForPayments()
		time.Sleep(rand.N(15 * time.Second))
		start := time.Now()
		c.destroyDisks(lossIndex%2 == 1)
		description := c.restoreFromArchive()
		t.Logf("loss %d: %s, and served again after %v", lossIndex+1, description, time.Since(start).Round(100*time.Millisecond))
	}
	waitForPayments()
	stopLoad()
	load.Wait()
	c.requireOneCertificatePerClaim()
	c.requireShownPayments()
	t.Logf("checked %d certificates and %d payments; a loss took at most %v of claims, votes and rationales", len(c.certificates), len(c.payments), c.measureLostEvidence())
}
