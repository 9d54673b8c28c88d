package model_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

const policyWithFact = `{"version": 1, "max_attempts": 3, "tolerance": {"minimum_cents": 100, "basis_points": 200}, "tiers": [],
"facts": [{"name": "currency", "type": "string", "description": "The ISO 4217 code."}],
"rules": [{"name": "payout_within_claim", "verdict": "approve", "expression": "payout_cents <= claimed_cents"}],
"codes": [{"code": "COVERED_LOSS", "verdict": "approve", "description": "Covered."}, {"code": "SUSPECTED_FRAUD", "verdict": "deny", "description": "Fraud."}]}`

// idleNode is an evaluator without ballots, whose policy and files a test can change.
type idleNode struct {
	*voter.ModelEvaluator
	t          *testing.T
	directory  string
	hasFact    atomic.Bool
	readLogged func() string
}

// captureStandardLog also captures the default logger of slog.
func captureStandardLog(t *testing.T) (readLogged func() string) {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	previousOutput := log.Writer()
	log.SetOutput(file)
	t.Cleanup(func() {
		log.SetOutput(previousOutput)
		require.NoError(t, file.Close())
	})
	return func() string {
		content, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		return string(content)
	}
}

func startIdleNode(t *testing.T, endpoint endpointFunc) *idleNode {
	return startIdleNodeWithPrompt(t, "Decide.{{range .Facts}}{{.Description}}{{end}}", endpoint)
}

func startIdleNodeWithPrompt(t *testing.T, prompt string, endpoint endpointFunc) *idleNode {
	n := &idleNode{t: t, directory: t.TempDir(), readLogged: captureStandardLog(t)}
	n.writeFile("model.json", addSetting(`"prompt_file": "prompt"`))
	n.writeFile("prompt", prompt)
	source, err := model.OpenReloadable(filepath.Join(n.directory, "model.json"), false)
	require.NoError(t, err)
	model.SetTransport(source, endpoint)
	policy, err := checker.ParsePolicy([]byte(policyWithFact))
	require.NoError(t, err)
	policies := map[bool]*checker.Policy{false: checker.GetDefaultPolicy(), true: policy}
	n.ModelEvaluator = voter.NewModelEvaluator(voter.EvaluatorConfig{
		Model: source, Timeout: 20 * time.Second, Logger: slog.Default(), GetPolicy: func() *checker.Policy { return policies[n.hasFact.Load()] },
	})
	t.Cleanup(n.Close)
	return n
}

func (n *idleNode) writeFile(name, content string) {
	require.NoError(n.t, os.WriteFile(filepath.Join(n.directory, name), []byte(content), 0o600))
}

func (n *idleNode) requireAvailability(delay time.Duration, expected bool) {
	n.t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	require.Equal(n.t, expected, n.GetState().IsAvailable)
}

func (n *idleNode) evaluateBallots(ballotCount int) {
	for range ballotCount {
		n.EvaluateAttempt(n.t.Context(), &voter.Attempt{Ordinal: 1, Claim: buildClaim("Dent."), Policy: checker.GetDefaultPolicy()})
	}
}

func TestIdleProbesAddAtMostATenthToTheCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int64
		var isDown atomic.Bool
		n := startIdleNode(t, func(*http.Request, string) response {
			if callCount.Add(1); isDown.Load() {
				return response{status: http.StatusServiceUnavailable}
			}
			return buildReply(approval)
		})
		for range 50 {
			n.evaluateBallots(1)
			n.requireAvailability(20*time.Second, true)
		}
		require.EqualValues(t, 50+5+2, callCount.Load())
		isDown.Store(true)
		time.Sleep(time.Minute)
		knownissue.ExpectFailure(t, "bug-idle-node-misses-outage.md", func(t testing.TB) { require.False(t, n.GetState().IsAvailable) })
	})
}

func TestIdleNodeNoticesAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isDown atomic.Bool
		n := startIdleNode(t, func(_ *http.Request, body string) response {
			if isDown.Load() || strings.Contains(body, "max_completion_tokens") {
				return response{status: http.StatusUnprocessableEntity}
			}
			return buildReply(approval)
		})
		n.evaluateBallots(120)
		for range 60 {
			n.requireAvailability(time.Second, true)
		}
		isDown.Store(true)
		n.requireAvailability(10*time.Second, false)
	})
}

func TestEndpointIsUnavailableWhileAllRepliesAreUnusable(t *testing.T) {
	for _, unusable := range []response{buildCompletion("Service notice.", "stop", 100), buildCompletion("{", "length", 100)} {
		synctest.Test(t, func(t *testing.T) {
			var isBroken atomic.Bool
			var callCount atomic.Int64
			n := startIdleNode(t, func(_ *http.Request, body string) response {
				if callCount.Add(1); strings.Contains(body, model.ProbeClaim.ID) && !isBroken.Load() {
					return buildReply(approval)
				}
				return unusable
			})
			for range 40 {
				n.evaluateBallots(1)
				n.requireAvailability(time.Second, true)
			}
			require.EqualValues(t, 40+5, callCount.Load(), "claims alone cause one probe for every eight")
			isBroken.Store(true)
			n.evaluateBallots(8)
			for range 30 {
				n.requireAvailability(2*time.Second, false)
			}
			isBroken.Store(false)
			n.requireAvailability(11*time.Second, true)
		})
	}
}

func TestProbesForUnusableRepliesFollowRetryAfterAndNewSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rejectionCount atomic.Int64
		startTime := time.Now()
		n := startIdleNode(t, func(request *http.Request, _ string) response {
			if request.URL.Host == "other.invalid" {
				return buildReply(approval)
			}
			if age := time.Since(startTime); age > 5*time.Second && age < 35*time.Second {
				rejectionCount.Add(1)
				return response{status: http.StatusTooManyRequests, header: http.Header{"Retry-After": {"60"}}}
			}
			return buildCompletion("Service notice.", "stop", 100)
		})
		n.evaluateBallots(8)
		n.requireAvailability(46*time.Second, false)
		require.Less(t, rejectionCount.Load(), int64(10))
		n.writeFile("model.json", strings.Replace(defaultSettings, "models.invalid", "other.invalid", 1))
		n.requireAvailability(1500*time.Millisecond, true)
	})
}

func TestOutageEndsWithThePolicyThatCausedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startIdleNode(t, func(_ *http.Request, body string) response {
			if strings.Contains(body, "ISO 4217") {
				return response{status: http.StatusBadRequest}
			}
			return buildReply(approval)
		})
		n.hasFact.Store(true)
		n.requireAvailability(10*time.Second, false)
		n.hasFact.Store(false)
		n.requireAvailability(time.Second, true)
	})
}

func TestNewEndpointIsProbedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startIdleNode(t, func(request *http.Request, _ string) response {
			if request.URL.Host == "models.invalid" {
				<-request.Context().Done()
				return response{}
			}
			return buildReply(approval)
		})
		n.requireAvailability(47*time.Second, false)
		n.writeFile("model.json", strings.Replace(defaultSettings, "models.invalid", "other.invalid", 1))
		n.requireAvailability(1500*time.Millisecond, true)
	})
}

func TestPromptThatFailsUnderThePolicyIsIgnoredOrReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startIdleNode(t, serveInOrder(buildReply(approval)))
		n.hasFact.Store(true)
		n.requireAvailability(time.Second, true)
		for _, field := range []string{"Absent", "Missing"} {
			n.writeFile("prompt", "Decide.{{range .Facts}}{{."+field+"}}{{end}}")
			n.requireAvailability(15*time.Second, true)
			require.Equal(t, 1, strings.Count(n.readLogged(), "can't evaluate field "+field))
		}
		n.hasFact.Store(false)
		n.requireAvailability(2*time.Second, true)
		n.hasFact.Store(true)
		n.requireAvailability(10*time.Second, false)
		n.writeFile("prompt", "Decide.")
		n.requireAvailability(2*time.Second, true)
	})
}

func TestPromptThatRendersOnlyUnderThePolicyInForceIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startIdleNode(t, serveInOrder(buildReply(approval)))
		n.hasFact.Store(true)
		n.requireAvailability(time.Second, true)
		n.writeFile("prompt", "Consider {{(index .Facts 0).Name}}.")
		n.requireAvailability(15*time.Second, true)
		require.Contains(t, n.readLogged(), "model settings reloaded")
		_, err := model.OpenReloadable(filepath.Join(n.directory, "model.json"), false)
		require.NoError(t, err, "a restart accepts the same files")
	})
}

func TestSurplusResponseBytesAreRedacted(t *testing.T) {
	for _, prefix := range []string{"", "HTTP/1.1 200 OK\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n{"} {
		synctest.Test(t, func(t *testing.T) {
			readLogged := captureStandardLog(t)
			model.RedactStandardLog()
			source := openSettings(t, strings.Replace(addSetting(`"allow_plain_http": true`), "https", "http", 1))
			transport := model.GetTransport(source)
			transport.Proxy = nil
			transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
				client, server := net.Pipe()
				go func() {
					defer server.Close()
					if request, err := http.ReadRequest(bufio.NewReader(server)); err == nil {
						_, _ = io.Copy(io.Discard, request.Body)
						fmt.Fprint(server, prefix+"epilepsy\r\n\r\n")
					}
				}()
				return client, nil
			}
			err := askWithNarrative(source, "Dent.", 0)
			synctest.Wait()
			output := fmt.Sprint(err, readLogged())
			require.Contains(t, output, "(response omitted)")
			require.NotContains(t, output, "epilepsy")
		})
	}
}

func TestNodeThatStartsWithAPromptThatCannotRenderIsNeverAvailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startIdleNodeWithPrompt(t, "Decide. {{.Rulez}}", serveInOrder(buildReply(approval)))
		n.requireAvailability(0, false)
		n.requireAvailability(2*time.Second, false)
		require.Equal(t, 1, strings.Count(n.readLogged(), "can't evaluate field Rulez"))
		n.writeFile("prompt", "Decide.")
		n.requireAvailability(2*time.Second, true)
	})
}
