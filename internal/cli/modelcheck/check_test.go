package modelcheck

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// mockEndpoint counts a token for four bytes of a request.
type mockEndpoint struct {
	// refusals maps a part of a request to the message with which it gets HTTP 400.
	refusals      map[string]string
	modelName     string
	contextTokens int
	latency       time.Duration
}

func (m mockEndpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	for part, message := range m.refusals {
		if strings.Contains(string(body), part) {
			http.Error(writer, fmt.Sprintf(`{"error":{"message":%q}}`, message), http.StatusBadRequest)
			return
		}
	}
	select {
	case <-time.After(m.latency):
	case <-request.Context().Done():
	}
	fmt.Fprintf(writer, `{"model":%q,"choices":[{"finish_reason":"stop","message":{"content":%q}}],"usage":{"prompt_tokens":%d,"completion_tokens":500}}`,
		m.modelName, `{"verdict":"deny","reason_codes":["EXCLUDED_PERIL"]}`, min(len(body)/4, m.contextTokens))
}

func buildSettings(members string) string {
	return `{"version":1,"base_url":"http://models.invalid/v1","allow_plain_http":true,"model":"m","prompt_version":"v1"` + members + `}`
}

// runCheck connects to endpoint in memory, and runs in virtual time.
func runCheck(t *testing.T, settings string, endpoint mockEndpoint) (report *Report, err error) {
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<16), &http.Server{Handler: endpoint}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		defer func(original http.RoundTripper) { http.DefaultTransport = original }(http.DefaultTransport)
		http.DefaultTransport = &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) }}

		options := Options{SettingsPath: filepath.Join(t.TempDir(), "model.json"), Policy: checker.GetDefaultPolicy(), Concurrency: 2, ClaimsPerSecond: 8, Timeout: 5 * time.Minute}
		require.NoError(t, os.WriteFile(options.SettingsPath, []byte(settings), 0o600))
		for index := range uint64(4) {
			options.Claims = append(options.Claims, simmodel.GenerateClaim(1, index, 1000))
		}
		report, err = CheckSettings(t.Context(), options)
	})
	return report, err
}

func TestPrintedSettingsPassTheCheck(t *testing.T) {
	endpoint := mockEndpoint{modelName: "other", contextTokens: 4096, latency: 2 * time.Second, refusals: map[string]string{
		`"json_schema"`: "Unsupported response_format.", `"temperature"`: "Unsupported temperature.", `"role":"system"`: "Unknown role.",
		`"max_completion_tokens"`: "Unknown max_completion_tokens.", `"stream_options"`: "Unknown stream_options.",
	}}
	report, err := runCheck(t, buildSettings(`,"temperature":0.2,"stream":true,"max_completion_tokens":900,"context_tokens":32768,"request_timeout_ms":1000`), endpoint)
	require.NoError(t, err)
	changes, err := json.Marshal(report.Changes)
	require.NoError(t, err)
	require.JSONEq(t, `{"accepted_models":["other"],"context_tokens":4096,"response_format":"json_object","system_role":"developer","temperature":null,
		"max_completion_tokens":null,"extra_body":{"max_tokens":900,"stream_options":null},"request_timeout_ms":17000}`, string(changes))
	require.Len(t, report.Problems, 8)

	report, err = runCheck(t, string(report.Settings), endpoint)
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.Empty(t, report.Changes)
	require.Equal(t, []any{[]string{"other"}, true, ""}, []any{report.Models, report.ServerTruncates, report.Expiry})
}

func TestSlowModelGetsAWindowAnExpiryAndAQuota(t *testing.T) {
	report, err := runCheck(t, buildSettings(`,"max_completion_tokens":16000,"requests_per_minute":500`), mockEndpoint{modelName: "m", contextTokens: 200_000, latency: 30 * time.Second})
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.Equal(t, []string{"requests_per_minute is 500, but 8 claims a second need 600"}, report.Warnings)
	require.Equal(t, []any{int64(45_000), "1m30s", 450}, []any{report.AnswerWindowMs, report.Expiry, report.RequiredQuota.MaxConcurrency})
	require.InEpsilon(t, 600*(report.MeanPromptTokens+16_000), report.RequiredQuota.TokensPerMinute, 0.001)
	require.Equal(t, map[string]any{"context_tokens": 80_000}, report.Changes)
}

func TestUnusableEndpointIsAnError(t *testing.T) {
	for expected, endpoint := range map[string]mockEndpoint{
		"credit is exhausted": {refusals: map[string]string{"": "Your credit balance is too low."}},
		"value of stream":     {refusals: map[string]string{"": "Invalid stream."}},
		"--timeout 5m0s":      {latency: time.Hour},
	} {
		_, err := runCheck(t, buildSettings(""), endpoint)
		require.ErrorContains(t, err, expected)
	}
}
