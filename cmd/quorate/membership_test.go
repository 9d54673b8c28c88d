package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
	"github.com/lorvane/quorate/internal/localcluster/supervisor"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testbucket"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

var membershipClaimRate = flag.Int("membership-claim-rate", 10, "claims per second in TestMembershipChangesUnderLoad")

const (
	// membershipPortCount covers two ports for each of 19 nodes, and a gateway.
	membershipPortCount = 39
	membershipTimeout   = 2 * time.Minute
)

// changingCluster runs each node in a process of its own, and changes its membership with quorate admin.
type changingCluster struct {
	*localCluster
	children *supervisor.Cluster
	api      *api.Client

	mutex     sync.Mutex
	results   []*verify.Result
	latencies []time.Duration
}

func startChangingCluster(t *testing.T, scenarioPath string, initArguments ...string) *changingCluster {
	ports, err := portlease.Acquire(membershipPortCount)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	c := &changingCluster{localCluster: &localCluster{t: t, directory: t.TempDir() + "/cluster", scenarioPath: scenarioPath, ports: ports}}
	requireProcessSuccess(t, append([]string{"init", c.directory, "--scenario", scenarioPath, "--base-port", strconv.Itoa(ports.FirstPort)}, initArguments...)...)
	t.Setenv(runMainVariable, "1")
	c.startProcesses()
	token, err := os.ReadFile(c.getPath("gateway/token"))
	require.NoError(t, err)
	c.api = api.NewClient("http://"+ports.GetAddress(membershipPortCount-1), strings.TrimSpace(string(token)))
	t.Cleanup(func() { _ = c.api.Close() })
	return c
}

func (c *changingCluster) startProcesses() {
	executable, err := os.Executable()
	require.NoError(c.t, err)
	c.children = supervisor.New(supervisor.Options{
		Executable: executable, Directory: c.directory, NodeArguments: []string{"--scenario", c.scenarioPath},
		LogDirectory: cmp.Or(os.Getenv("QUORATE_TEST_LOGS"), c.getPath("logs")),
		ReportExit:   func(err error) { c.t.Errorf("a process has exited: %v", err) },
	})
	c.t.Cleanup(c.children.Kill)
	require.NoError(c.t, c.children.StartAll(c.t.Context(), c.ports.GetAddress(membershipPortCount-1)))
}

// runAdmin returns the standard error of a command that succeeds, with single spaces between words.
func (c *changingCluster) runAdmin(name string, arguments ...string) string {
	c.t.Helper()
	start := time.Now()
	_, stderr, exitCode := runProcess(c.t, append([]string{"admin", name, c.getPath("admin")}, arguments...)...)
	require.Zero(c.t, exitCode, stderr)
	c.t.Logf("%s %v took %v", name, arguments, time.Since(start).Round(time.Millisecond))
	return strings.Join(strings.Fields(stderr), " ")
}

func (c *changingCluster) requireRefusal(expectedMessage, name string, arguments ...string) {
	c.t.Helper()
	requireProcessFailure(c.t, expectedMessage, append([]string{"admin", name, c.getPath("admin")}, arguments...)...)
}

// addLearner gives the replica the ports that follow those of the nodes before it.
func (c *changingCluster) addLearner(replica int, family string) {
	c.runAdmin("add-replica", "--family", family, "--output", deployment.GetNodeDirectory(c.directory, replica),
		"--address", c.ports.GetAddress(2*replica), "--metrics-address", c.ports.GetAddress(2*replica+1))
}

// startLearners returns once each of replicas has caught up and has been scored.
func (c *changingCluster) startLearners(replicas ...int) {
	for range replicas {
		_, err := c.children.StartAddedNode()
		require.NoError(c.t, err)
	}
	c.waitForStatus(fmt.Sprint("learners ", replicas, " catch up"), func(status *api.StatusResponse) bool {
		return !slices.ContainsFunc(replicas, func(replica int) bool {
			learner := status.Replicas[replica]
			return !learner.Learner.CaughtUp || learner.ScoredCount < 5
		})
	})
}

func (c *changingCluster) killNodes(replicas ...int) {
	for _, replica := range replicas {
		require.NoError(c.t, c.children.KillNode(replica))
	}
}

func (c *changingCluster) waitForStatus(condition string, isExpected func(*api.StatusResponse) bool) (status *api.StatusResponse) {
	c.t.Helper()
	start := time.Now()
	for ; ; time.Sleep(200 * time.Millisecond) {
		var err error
		if status, err = c.api.GetCommitteeStatus(c.t.Context(), 0); err == nil && isExpected(status) {
			c.t.Logf("%s: after %v", condition, time.Since(start).Round(time.Millisecond))
			return status
		}
		require.Less(c.t, time.Since(start), membershipTimeout, "%s: %v %+v", condition, err, status)
	}
}

// waitForVoters returns once all voters serve the gateway, have their shards, and support decisions.
func (c *changingCluster) waitForVoters(voterCount int) {
	status := c.waitForStatus(fmt.Sprint(voterCount, " voters have their shards"), func(status *api.StatusResponse) bool {
		return status.ReachableNodes == voterCount && len(status.ListVoters()) == voterCount &&
			!slices.ContainsFunc(status.Nodes, func(node client.NodeHealth) bool { return node.ShardRebuildProgress != nil })
	})
	c.mutex.Lock()
	firstIndex := len(c.results)
	c.mutex.Unlock()
	c.waitForStatus("every voter supports a decision", func(*api.StatusResponse) bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return !slices.ContainsFunc(status.ListVoters(), func(voter record.ReplicaStatus) bool {
			return !slices.ContainsFunc(c.results[firstIndex:], func(result *verify.Result) bool { return slices.Contains(result.Decision.Supporters, voter.Index) })
		})
	})
}

// startLoad submits claims at a fixed rate. stopLoad returns once all have their decisions.
func (c *changingCluster) startLoad(claimsPerSecond int) (stopLoad func()) {
	var (
		submissions sync.WaitGroup
		stopped     = make(chan struct{})
		start       = time.Now()
	)
	submissions.Go(func() {
		for index := 0; ; index++ {
			dueTime := start.Add(time.Duration(index) * time.Second / time.Duration(claimsPerSecond))
			select {
			case <-stopped:
				return
			case <-time.After(time.Until(dueTime)):
				submissions.Go(func() { c.decideClaim(index, dueTime) })
			}
		}
	})
	stopLoad = sync.OnceFunc(func() {
		close(stopped)
		submissions.Wait()
	})
	c.t.Cleanup(stopLoad)
	return stopLoad
}

func (c *changingCluster) decideClaim(index int, dueTime time.Time) {
	// PostClaim makes one request, so it hides no failure.
	result, err := c.api.PostClaim(c.t.Context(), testcluster.NewClaim(index), time.Minute)
	if c.t.Context().Err() == nil && assert.NoError(c.t, err, "claim %d", index) && assert.True(c.t, result.Decision.IsCommit(), "%+v", result.Decision) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.results, c.latencies = append(c.results, result), append(c.latencies, time.Since(dueTime))
	}
}

// checkHistory uses only the first cluster.json, with a client that has missed every epoch.
func (c *changingCluster) checkHistory(expectedMembershipCount int) {
	gateway, err := deployment.LoadGateway(c.getPath("gateway"))
	require.NoError(c.t, err)
	verifier, err := verify.New(gateway.Cluster)
	require.NoError(c.t, err)
	staleClient, err := client.New(gateway.Cluster, gateway.Key, client.Options{})
	require.NoError(c.t, err)
	defer staleClient.Close()
	auditCounts := map[uint32]int{}
	for index, result := range c.results {
		require.NoError(c.t, verifier.VerifyResult(result))
		if epoch := result.Decision.MembershipEpoch; auditCounts[epoch] < 3 || index%(len(c.results)/20+1) == 0 {
			auditCounts[epoch]++
			audit, err := staleClient.GetAudit(c.t.Context(), result.Decision.ClaimID)
			require.NoError(c.t, err)
			require.NoError(c.t, verifier.VerifyAudit(audit))
			for _, vote := range audit.Votes {
				require.NotEmpty(c.t, vote.Rationale, "replica %d on %s in membership epoch %d", vote.Replica, result.Decision.ClaimID, epoch)
			}
		}
	}
	require.GreaterOrEqual(c.t, len(auditCounts), expectedMembershipCount)
}

func TestMembershipChangesUnderLoad(t *testing.T) {
	selection.SkipUnlessSelected(t)
	archiveURL := testbucket.NewURL(t)
	c := startChangingCluster(t, "testdata/membership.yaml", "--archive", archiveURL)
	stopLoad := c.startLoad(*membershipClaimRate)
	c.waitForVoters(13)

	// A fifth family joins.
	for replica := 13; replica < 16; replica++ {
		c.addLearner(replica, "e")
	}
	c.requireRefusal("learner 13 has not caught up", "promote-replica", "--replica", "13,14,15")
	c.startLearners(13, 14, 15)
	require.Contains(t, c.runAdmin("promote-replica", "--replica", "13,14,15"), "fault limit 4 5 quorum 9 11 support threshold 9 11")
	c.waitForVoters(16)

	// Family d retires.
	c.runAdmin("remove-replica", "--replica", "10,11,12")
	c.killNodes(10, 11, 12)
	c.waitForVoters(13)

	// Replica 3 moves from family a to family b.
	c.requireRefusal("a family may have at most 4", "set-family", "--replica", "4", "--family", "a")
	c.runAdmin("set-family", "--replica", "3", "--family", "b")
	c.killNodes(3)
	require.NoError(t, c.children.StartNode(3))
	c.waitForVoters(13)

	// A site with replicas of three families is lost, so payments wait until their successors take over.
	c.killNodes(0, 4, 7)
	c.waitForStatus("claims wait", func(status *api.StatusResponse) bool { return status.Waiting.Count > 0 })
	for offset, family := range []string{"a", "b", "c"} {
		c.addLearner(16+offset, family)
	}
	c.startLearners(16, 17, 18)
	require.Contains(t, c.runAdmin("change-membership", "--promote", "16,17,18", "--remove", "0,4,7"), "will be finalized without its ballots")
	c.waitForVoters(13)

	stopLoad()
	status := c.waitForStatus("no claim waits", func(status *api.StatusResponse) bool { return status.Waiting.Count == 0 })
	require.Equal(t, record.FaultBudget{Limit: 4, Remaining: 4}, status.FaultBudget)
	require.Equal(t, cluster.Removed, status.Replicas[0].Role)
	c.checkHistory(5)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		stdout, stderr, _ := runProcess(t, "archive", "verify", "--archive", archiveURL, "--cluster", c.getPath("cluster.json"))
		assert.Contains(collector, stdout, fmt.Sprintf("claims: %d intact, 0 not archived yet, 0 erased, 0 dropped by retention, 0 lost; 0 votes lack", len(c.results)), stderr)
	}, membershipTimeout, 2*time.Second)
	slices.Sort(c.latencies)
	p99 := c.latencies[len(c.latencies)*99/100]
	t.Logf("%d claims; latency p50 %v, p99 %v, max %v", len(c.latencies), c.latencies[len(c.latencies)/2], p99, slices.Max(c.latencies))
	require.LessOrEqual(t, p99, 12*time.Second)
}
