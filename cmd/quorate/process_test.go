package main

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/localcluster/portlease"
)

const (
	// runMainVariable makes the test binary act as quorate, also in the children of up and bench.
	runMainVariable   = "QUORATE_TEST_RUN_MAIN"
	processTimeout    = 3 * time.Minute
	smallScenarioPath = "testdata/small.yaml"
	// smallPortCount covers 4 nodes, their metrics and a gateway.
	smallPortCount = 9
)

func TestMain(m *testing.M) {
	if directory := os.Getenv(payingNodeVariable); directory != "" {
		log.Fatal(runPayingNode(directory))
	}
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func newProcess(t *testing.T, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
	t.Cleanup(cancel)
	process := exec.CommandContext(ctx, executable, arguments...)
	process.Env = append(os.Environ(), runMainVariable+"=1")
	return process
}

func runProcess(t *testing.T, arguments ...string) (stdout, stderr string, exitCode int) {
	var stdoutBuffer, stderrBuffer bytes.Buffer
	process := newProcess(t, arguments...)
	process.Stdout, process.Stderr = &stdoutBuffer, &stderrBuffer
	_ = process.Run()
	return stdoutBuffer.String(), stderrBuffer.String(), process.ProcessState.ExitCode()
}

func requireProcessSuccess(t *testing.T, arguments ...string) (stdout string) {
	t.Helper()
	stdout, stderr, exitCode := runProcess(t, arguments...)
	require.Zero(t, exitCode, "%s\n%s", stdout, stderr)
	return stdout
}

func requireProcessFailure(t *testing.T, expectedMessage string, arguments ...string) {
	t.Helper()
	_, stderr, exitCode := runProcess(t, arguments...)
	require.Equal(t, 1, exitCode, stderr)
	require.Contains(t, stderr, expectedMessage)
}

func writeTemporaryFile(t *testing.T, content string) (path string) {
	path = filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// localCluster is a directory and ports for `quorate up`.
type localCluster struct {
	t            *testing.T
	directory    string
	scenarioPath string
	ports        *portlease.Lease
}

func newLocalCluster(t *testing.T) *localCluster {
	ports, err := portlease.Acquire(smallPortCount)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	return &localCluster{t: t, directory: filepath.Join(t.TempDir(), "cluster"), scenarioPath: smallScenarioPath, ports: ports}
}

func (c *localCluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *localCluster) getGatewayAddress() string { return c.ports.GetAddress(smallPortCount - 1) }

func (c *localCluster) listUpArguments() []string {
	return []string{"up", c.directory, "--scenario", c.scenarioPath, "--base-port", strconv.Itoa(c.ports.FirstPort), "--listen", c.getGatewayAddress()}
}

// startUp returns once `quorate up` has printed the path of the token.
func (c *localCluster) startUp() *exec.Cmd {
	process := newProcess(c.t, c.listUpArguments()...)
	// Wait returns only when the children, which share this stream, have exited too.
	process.Stderr = c.t.Output()
	stdout, err := process.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, process.Start())
	c.t.Cleanup(func() { _ = process.Wait() })
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if strings.HasSuffix(lines.Text(), c.getPath("gateway/token")) {
			return process
		}
	}
	require.FailNow(c.t, "quorate up exited before it was ready")
	return nil
}

// sendRequest calls the gateway with no code of this project. A request with a body is a POST.
func (c *localCluster) sendRequest(path, body string) (statusCode int, responseBody string) {
	token, err := os.ReadFile(c.getPath("gateway/token"))
	require.NoError(c.t, err)
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(c.t.Context(), method, "http://"+c.getGatewayAddress()+path, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	// This is the type that curl --data sends.
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(content)
}
