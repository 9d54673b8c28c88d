package model_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/node/model"
)

const policyWithFact = `{"version": 1, "max_attempts": 3, "tolerance": {"minimum_cents": 100, "basis_points": 200}, "tiers": [],
"facts": [{"name": "currency", "type": "string", "description": "The ISO 4217 code."}],
"rules": [{"name": "payout_within_claim", "verdict": "approve", "expression": "payout_cents <= claimed_cents"}],
"codes": [{"code": "COVERED_LOSS", "verdict": "approve", "description": "Covered."}, {"code": "SUSPECTED_FRAUD", "verdict": "deny", "description": "Fraud."}]}`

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

func TestPromptMustRenderUnderThePolicyInForce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, readLogged := t.TempDir(), captureStandardLog(t)
		writeFile(t, directory, "model.json", addSetting(`"prompt_file": "prompt", "context_tokens": 8192`))
		writeFile(t, directory, "prompt", "Decide. {{.Rulez}}")
		source, err := model.OpenReloadable(filepath.Join(directory, "model.json"), false)
		require.NoError(t, err, "the policy is unknown at the start")
		factPolicy, err := checker.ParsePolicy([]byte(policyWithFact))
		require.NoError(t, err)
		const invalidWithFacts = "Decide.{{range .Facts}}{{.Absent}}{{end}}"
		for _, step := range []struct {
			prompt              string
			policy              *checker.Policy
			expectedChangeCount int
			isValid             bool
		}{
			{"Decide. {{.Rulez}}", factPolicy, 0, false},
			{"Consider {{(index .Facts 0).Name}}.", factPolicy, 1, true},
			{"Decide. {{.Missing}}", factPolicy, 1, true},
			{invalidWithFacts, factPolicy, 1, true},
			{invalidWithFacts, factPolicy, 1, true},
			{invalidWithFacts, checker.GetDefaultPolicy(), 2, true},
			{invalidWithFacts, factPolicy, 2, false},
		} {
			writeFile(t, directory, "prompt", step.prompt)
			time.Sleep(time.Second)
			changeCount, err := source.(model.Remote).RefreshSettings(step.policy)
			require.Equal(t, []any{step.expectedChangeCount, step.isValid}, []any{changeCount, err == nil}, step.prompt)
		}
		for _, field := range []string{"Absent", "Missing"} {
			require.Equal(t, 1, strings.Count(readLogged(), "can't evaluate field "+field))
		}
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
			_, err := askWithNarrative(source, "Dent.")
			synctest.Wait()
			output := fmt.Sprint(err, readLogged())
			require.Contains(t, output, "(response omitted)")
			require.NotContains(t, output, "epilepsy")
		})
	}
}
