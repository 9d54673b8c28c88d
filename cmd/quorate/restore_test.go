package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

// These tests follow "Restore the whole cluster" in docs/guides/runbooks.md with real processes, and take
// its commands from that page.

const gatewayName = "gateway"

var nodeNames = []string{"node-0", "node-1", "node-2", "node-3"}

// restoredCluster has decided one claim before the backup "old", and two more before "new".
type restoredCluster struct {
	*localCluster
	processes map[string]*exec.Cmd
	results   []verify.Result
	// oldCursor and newCursor are the ends of the feed at the two backups.
	oldCursor, newCursor string
}

func newRestoredCluster(t *testing.T) *restoredCluster {
	t.Parallel()
	c := &restoredCluster{localCluster: newLocalCluster(t), processes: map[string]*exec.Cmd{}}
	t.Cleanup(c.killAll)
	requireProcessSuccess(t, "init", c.directory, "--scenario", c.scenarioPath, "--base-port", strconv.Itoa(c.ports.FirstPort))
	c.startAll()
	c.results, c.oldCursor = append(c.results, c.decideClaim(0)), c.readFeed("").Cursor
	c.backUpNodes("old")
	c.startAll()
	c.results = append(c.results, c.decideClaim(1))
	// A result proves only that a quorum holds it. The tests need it in the backup of the last node.
	c.killProcess(nodeNames[0])
	c.results, c.newCursor = append(c.results, c.decideClaim(2)), c.readFeed("").Cursor
	require.Eventually(t, func() bool {
		saved, _ := os.ReadFile(c.getPath(filepath.Join(nodeNames[3], deployment.NodeTrustedCheckpointFileName)))
		return strings.Contains(string(saved), strings.Split(c.results[2].Certificate.Checkpoint, "\n")[2])
	}, time.Minute, 50*time.Millisecond)
	c.backUpNodes("new")
	return c
}

func (c *restoredCluster) startProcesses(names ...string) {
	for _, name := range names {
		arguments := []string{"node", c.getPath(name), "--scenario", c.scenarioPath}
		if name == gatewayName {
			arguments = []string{"gateway", c.getPath(name), "--listen", c.getGatewayAddress()}
		}
		c.processes[name] = newProcess(c.t, arguments...)
		logFile, err := os.Create(c.getPath(name + ".log"))
		require.NoError(c.t, err)
		c.t.Cleanup(func() { logFile.Close() })
		c.processes[name].Stderr = io.MultiWriter(c.t.Output(), logFile)
		require.NoError(c.t, c.processes[name].Start())
	}
}

func (c *restoredCluster) startAll() {
	c.startProcesses(append(nodeNames, gatewayName)...)
	c.waitUntilReady(append(nodeNames, gatewayName)...)
}

func (c *restoredCluster) killProcess(name string) {
	_, _ = c.processes[name].Process.Kill(), c.processes[name].Wait()
	delete(c.processes, name)
}

func (c *restoredCluster) killAll() {
	for name := range c.processes {
		c.killProcess(name)
	}
}

func (c *restoredCluster) getDataPath(name string) string {
	return deployment.GetDataDirectory(c.getPath(name))
}

func (c *restoredCluster) backUpNodes(backupName string) {
	c.killAll()
	for _, name := range nodeNames {
		require.NoError(c.t, os.CopyFS(c.getPath(filepath.Join(backupName, name)), os.DirFS(c.getDataPath(name))))
	}
}

// restoreNodes gives each node the backup that is named at its index. An empty name is an empty disk.
func (c *restoredCluster) restoreNodes(backupNames ...string) {
	c.killAll()
	for index, name := range nodeNames {
		require.NoError(c.t, os.RemoveAll(c.getDataPath(name)))
		if backupNames[index] != "" {
			require.NoError(c.t, os.CopyFS(c.getDataPath(name), os.DirFS(c.getPath(filepath.Join(backupNames[index], name)))))
		}
	}
}

// removeTrustedCheckpoints also rolls back the node directories, as a restore on new machines does.
func (c *restoredCluster) removeTrustedCheckpoints() {
	for _, name := range nodeNames {
		require.NoError(c.t, os.RemoveAll(c.getPath(filepath.Join(name, deployment.NodeTrustedCheckpointFileName))))
	}
}

func (c *restoredCluster) setColdStartWait(duration time.Duration) {
	for _, name := range nodeNames {
		path := c.getPath(filepath.Join(name, "node.json"))
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		var settings map[string]any
		require.NoError(c.t, json.Unmarshal(content, &settings))
		settings["cold_start_wait"] = duration.String()
		content, err = json.Marshal(settings)
		require.NoError(c.t, err)
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
}

// readReadiness returns the status code of a process's /readyz, followed by the body.
func (c *restoredCluster) readReadiness(name string) string {
	address := c.getGatewayAddress()
	if config, err := deployment.LoadNode(c.getPath(name)); err == nil {
		address = config.MetricsAddress
	}
	response, err := http.Get("http://" + address + "/readyz")
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprintf("%d %s", response.StatusCode, body)
}

func (c *restoredCluster) waitForReadiness(pattern string, names ...string) {
	c.t.Helper()
	for _, name := range names {
		matches := func() bool { return regexp.MustCompile(pattern).MatchString(c.readReadiness(name)) }
		require.Eventually(c.t, matches, time.Minute, 50*time.Millisecond, "/readyz of %s does not match %s", name, pattern)
	}
}

func (c *restoredCluster) waitUntilReady(names ...string) {
	c.t.Helper()
	c.waitForReadiness("^200", names...)
}

func (c *restoredCluster) waitUntilHalted(names ...string) {
	c.t.Helper()
	c.waitForReadiness("^503 .*quorate admin accept-loss", names...)
}

func (c *restoredCluster) requestJSON(path, body string, response any) {
	c.t.Helper()
	statusCode, responseBody := c.sendRequest(path, body)
	require.Equal(c.t, http.StatusOK, statusCode, responseBody)
	require.NoError(c.t, json.Unmarshal([]byte(responseBody), response))
}

func (c *restoredCluster) requireProblem(path, body, expectedCode string) {
	c.t.Helper()
	_, responseBody := c.sendRequest(path, body)
	require.Contains(c.t, responseBody, strconv.Quote(expectedCode))
}

func (c *restoredCluster) decideClaim(index int) (result verify.Result) {
	c.t.Helper()
	c.requestJSON("/v1/claims", string(testcluster.NewClaim(index).Encode()), &result)
	return result
}

func (c *restoredCluster) readFeed(cursor string) (page client.Page) {
	c.t.Helper()
	c.requestJSON("/v1/decisions?after="+cursor, "", &page)
	return page
}

func (c *restoredCluster) requireAllResults() {
	c.t.Helper()
	for index, saved := range c.results {
		require.Equal(c.t, saved.Certificate.Record, c.decideClaim(index).Certificate.Record)
	}
	c.decideClaim(len(c.results))
	require.Len(c.t, c.readFeed(c.newCursor).Results, 1)
}

// getAcceptLossArguments returns the runbook's command, for this cluster's directory.
func (c *restoredCluster) getAcceptLossArguments() []string {
	runbook, err := os.ReadFile("../../docs/guides/runbooks.md")
	require.NoError(c.t, err)
	match := regexp.MustCompile(`(?m)^ *quorate (admin accept-loss .*)$`).FindSubmatch(runbook)
	require.NotNil(c.t, match)
	return strings.Fields(strings.ReplaceAll(string(match[1]), "prod/", c.directory+"/"))
}

func (c *restoredCluster) requireNextStep(pattern string) {
	c.t.Helper()
	stdout, stderr, exitCode := runProcess(c.t, "admin", "diagnose", c.getPath("admin"))
	require.Regexp(c.t, "(?m)^next step: "+pattern, stdout, stderr)
	require.Equal(c.t, strings.Contains(stdout, "is serving"), exitCode == 0)
}

func TestRestoreContinuesFromOneNewestBackup(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := newRestoredCluster(t)

	// No gateway runs, so only the cold-start wait keeps the first three nodes from continuing. It is
	// longer than the test, so the last node starts within it on any machine, and nothing else ends it.
	c.restoreNodes("old", "", "old", "new")
	c.setColdStartWait(time.Hour)
	c.startProcesses(nodeNames[:3]...)
	c.waitForReadiness("^503 waiting for the last nodes", nodeNames[:3]...)
	c.startProcesses(nodeNames[3], gatewayName)
	c.waitUntilReady(append(nodeNames, gatewayName)...)
	c.requireAllResults()
}

func TestCopiedDisksDoNotContinueAfterTheColdStartWait(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := newRestoredCluster(t)
	c.restoreNodes("old", "", "old", "new")
	c.removeTrustedCheckpoints()
	c.setColdStartWait(time.Millisecond)
	c.startProcesses(nodeNames[:3]...)
	c.waitForReadiness(`^503 halted: too many disks were restored .* replica 3, client key "gateway" may hold`, nodeNames[:3]...)
	c.requireNextStep(`Start replicas \[3\].* Only if they are lost: Too many disks were restored`)
	c.startProcesses(nodeNames[3], gatewayName)
	c.waitUntilReady(append(nodeNames, gatewayName)...)
	c.requireAllResults()

	// The disks are current again, so a power loss with f dead nodes needs neither a gateway nor an admin.
	c.killAll()
	c.startProcesses(nodeNames[:3]...)
	c.waitUntilReady(nodeNames[:3]...)
}

func TestRestoreHaltsUntilTheNewestBackupStarts(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := newRestoredCluster(t)
	c.restoreNodes("", "old", "", "new")
	c.startProcesses(gatewayName, nodeNames[0], nodeNames[1], nodeNames[2])
	c.waitUntilHalted(gatewayName, nodeNames[0], nodeNames[1], nodeNames[2])
	c.startProcesses(nodeNames[3])
	c.waitUntilReady(append(nodeNames, gatewayName)...)
	c.requireAllResults()

	_, stderr, exitCode := runProcess(t, c.getAcceptLossArguments()...)
	require.Zero(t, exitCode)
	require.Contains(t, stderr, "no change is needed")
	c.requireNextStep("None")
}

func TestRestoreOfOldBackupsNeedsAnAcceptedLoss(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := newRestoredCluster(t)
	c.restoreNodes("old", "old", "old", "old")
	c.startProcesses(nodeNames...)
	c.waitForReadiness("^503 halted: this node's log lacks certified records", nodeNames...)
	c.startProcesses(gatewayName)
	c.waitUntilHalted(append(nodeNames, gatewayName)...)
	lostPath := "/v1/claims/" + c.results[1].Decision.ClaimID
	c.requireProblem(lostPath, "", "log_conflict")
	c.requireProblem("/v1/claims", string(testcluster.NewClaim(1).Encode()), "log_conflict")

	c.requireNextStep("Newer records were certified.* keeps 1 records.*of which 2 are known")
	require.Equal(t, "committee 0: log generation 1 keeps the first 1 records and has started\n", requireProcessSuccess(t, c.getAcceptLossArguments()...))
	c.waitUntilReady(append(nodeNames, gatewayName)...)
	nodeLog, err := os.ReadFile(c.getPath(nodeNames[0] + ".log"))
	require.NoError(t, err)
	require.Contains(t, string(nodeLog), "the node is halted")
	require.NotContains(t, string(nodeLog), "delete endorsed-loss.json")
	c.requireProblem(lostPath, "", "not_found")
	c.requireProblem("/v1/decisions?after="+c.newCursor, "", "invalid_cursor")
	require.Equal(t, c.results[0].Certificate.Record, c.decideClaim(0).Certificate.Record)
	for _, index := range []int{3, 2, 1} {
		require.Contains(t, c.decideClaim(index).Certificate.Checkpoint, "\ngeneration 1\n")
	}
	c.requireProblem("/v1/decisions?after="+c.newCursor, "", "invalid_cursor")
	require.Len(t, c.readFeed(c.oldCursor).Results, 3)

	// A backup of the void log that turns up later halts only its own node.
	c.killProcess(nodeNames[3])
	require.NoError(t, os.RemoveAll(c.getDataPath(nodeNames[3])))
	require.NoError(t, os.Rename(c.getPath("new/"+nodeNames[3]), c.getDataPath(nodeNames[3])))
	c.startProcesses(nodeNames[3])
	c.waitForReadiness("^503 halted: .*move this node's data directory away", nodeNames[3])
	c.requireNextStep(`Replicas \[3\] hold commits that an accepted loss has voided`)
	c.decideClaim(4)
}

func TestForkHaltsBothSidesWithEvidence(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := newRestoredCluster(t)

	// A gateway and nodes that have lost their checkpoints too let the old backups certify another record 1.
	require.NoError(t, os.RemoveAll(deployment.GetTrustedCheckpointDirectory(c.getPath(gatewayName), 0)))
	c.restoreNodes("old", "old", "old", "old")
	c.removeTrustedCheckpoints()
	c.startAll()
	// The first three nodes must all hold the forked record.
	c.killProcess(nodeNames[3])
	forked := c.decideClaim(2)
	c.backUpNodes("fork")

	c.restoreNodes("fork", "fork", "fork", "new")
	c.startProcesses(append(nodeNames, gatewayName)...)
	c.waitUntilHalted(append(nodeNames, gatewayName)...)
	c.waitForReadiness("which contradicts this node's commit", nodeNames[3])
	evidence, err := os.ReadFile(filepath.Join(c.getDataPath(nodeNames[3]), "conflict.json"))
	require.NoError(t, err)
	for _, result := range []verify.Result{forked, c.results[2]} {
		require.Contains(t, string(evidence), strings.Split(result.Certificate.Checkpoint, "\n")[2])
	}
	c.requireNextStep("The log has forked")
	requireProcessFailure(t, "replica 3 holds commit", c.getAcceptLossArguments()...)

	c.killProcess(nodeNames[3])
	c.requireNextStep(`Start replicas \[3\].* If you have done its first three steps: .*accept-loss`)
	requireProcessSuccess(t, c.getAcceptLossArguments()...)
	require.NoError(t, os.RemoveAll(c.getDataPath(nodeNames[3])))
	c.startProcesses(nodeNames[3])
	c.waitUntilReady(append(nodeNames, gatewayName)...)
	require.Equal(t, forked.Certificate.Record, c.decideClaim(2).Certificate.Record)
}

func TestEditedClusterFileStopsTheNode(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := newRestoredCluster(t)
	path := deployment.GetClusterPath(c.getPath(nodeNames[0]))
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	edited := regexp.MustCompile(`"basis_points": \d+`).ReplaceAll(original, []byte(`"basis_points": 1`))
	require.NotEqual(t, original, edited)
	require.NoError(t, os.WriteFile(path, edited, 0o600))
	requireProcessFailure(t, "restore the original cluster.json", "node", c.getPath(nodeNames[0]))

	// An empty disk has no digest, so the peers' connections reveal the edit.
	c.restoreNodes("", "new", "new", "new")
	c.startProcesses(nodeNames[1:]...)
	requireProcessFailure(t, "3 of the 4 replicas have another; copy cluster.json", "node", c.getPath(nodeNames[0]))
}

func TestDiagnoseLeadsThroughTheRepairOfAFork(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := newRestoredCluster(t)
	require.NoError(t, os.RemoveAll(deployment.GetTrustedCheckpointDirectory(c.getPath(gatewayName), 0)))
	c.restoreNodes("old", "old", "old", "old")
	c.removeTrustedCheckpoints()
	c.startAll()
	c.killProcess(nodeNames[3])
	forked := c.decideClaim(2)
	c.backUpNodes("fork")
	c.restoreNodes("fork", "fork", "fork", "new")
	c.startProcesses(append(nodeNames, gatewayName)...)
	c.waitUntilHalted(nodeNames...)

	c.killAll()
	require.NoError(t, os.RemoveAll(filepath.Join(c.getDataPath(nodeNames[3]), "store")))
	c.startProcesses(append(nodeNames, gatewayName)...)
	c.waitUntilHalted(nodeNames[:3]...)
	c.requireNextStep(`The log has forked.* first three steps: .*accept-loss`)
	requireProcessSuccess(t, c.getAcceptLossArguments()...)
	c.waitUntilReady(append(nodeNames, gatewayName)...)
	c.requireNextStep("None")
	require.Equal(t, forked.Certificate.Record, c.decideClaim(2).Certificate.Record)
}
