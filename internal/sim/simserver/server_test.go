package simserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/testutil/uploadtest"
)

func TestAdapterAgainstTheServer(t *testing.T) {
	models, err := scenario.Parse([]byte(`
models: {defaults: {divergence: 0.5, amount_jitter: 0, latency: {min: 0s, median: 0s}}}
events: [{at: 0s, set_family: {name: d, outage: true}}]`))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- Serve(ctx, listener, models, func() time.Duration { return 0 }, nil) }()
	defer func() {
		cancel()
		require.NoError(t, <-served)
	}()

	policy, sampler := checker.GetDefaultPolicy(), simmodel.NewSampler(models)
	askServer := func(name string, allowSimulator bool, subject *claim.Claim) (model.Reply, error) {
		path := filepath.Join(t.TempDir(), "model.json")
		settings := fmt.Appendf(nil, `{"version":1,"base_url":"http://%s/v1","model":%q,"prompt_version":"v1","stream":%t,"context_tokens":1000000}`, listener.Addr(), name, name == "replica-1")
		require.NoError(t, os.WriteFile(path, settings, 0o600))
		adapter, err := model.OpenReloadable(path, allowSimulator)
		require.NoError(t, err)
		return adapter.Ask(ctx, model.Call{Claim: subject, Policy: policy})
	}
	for index := range 30 {
		subject, replica := simmodel.GenerateClaim(1, uint64(index), 500), index%10
		subject.Narrative += strings.Repeat("<", 2000*index) // Escaping extends the longer ones beyond claim.MaxBytes.
		reply, err := askServer(fmt.Sprint("replica-", replica), true, subject)
		require.NoError(t, err)
		form, err := claim.Canonicalize(reply.Text, policy)
		require.NoError(t, err)
		require.Equal(t, sampler.DrawAnswer(new(subject.GetFacts()), replica, 0).Form, form)
	}

	subject := simmodel.GenerateClaim(1, 0, 500)
	reply, err := askServer("replica-0", false, subject)
	require.ErrorIs(t, err, model.ErrSimulator)
	require.Empty(t, reply.Text)
	_, err = askServer("replica-12", true, subject)
	require.ErrorContains(t, err, "HTTP 503")
	_, err = askServer("replica-13", true, subject)
	require.ErrorContains(t, err, "HTTP 404")
	_, err = askServer("replica-0", true, &claim.Claim{})
	require.ErrorContains(t, err, "HTTP 400")

	t.Run("oversized request", func(t *testing.T) {
		request, err := http.NewRequest(http.MethodPost, fmt.Sprintf("http://%s/v1/chat/completions", listener.Addr()), nil)
		require.NoError(t, err)
		uploadtest.RequireRefusal(t, request, maxRequestBytes, http.StatusBadRequest, "too large")
	})
}

func newCompletionRequest(t *testing.T, origin string, claimIndex uint64) *http.Request {
	body, err := json.Marshal(completionRequest{Model: "replica-0", Stream: true, Messages: []message{{Content: string(simmodel.GenerateClaim(1, claimIndex, 800).Encode())}}})
	require.NoError(t, err)
	request, err := http.NewRequest(http.MethodPost, origin+"/v1/chat/completions", bytes.NewReader(body))
	require.NoError(t, err)
	return request
}

func TestQuotasResetEveryMinute(t *testing.T) {
	for _, quota := range []string{"requests_per_minute: 3", "tokens_per_minute: 7000"} {
		models, err := scenario.Parse([]byte(`models: {rationale_bytes: 4000, defaults: {latency: {min: 0s, median: 0s}, ` + quota + `}}`))
		require.NoError(t, err)
		var elapsed time.Duration
		handler := NewHandler(models, func() time.Duration { return elapsed })
		var results []string
		for index, seconds := range []time.Duration{0, 1, 2, 15, 59, 60} {
			elapsed = seconds * time.Second
			recorder := httptest.NewRecorder()
			handler.ServeHTTP(recorder, newCompletionRequest(t, "", uint64(index)))
			results = append(results, fmt.Sprint(recorder.Code, recorder.Header()["Retry-After"]))
		}
		require.Equal(t, []string{"200 []", "200 []", "200 []", "429 [45]", "429 [1]", "200 []"}, results, quota)
	}
}

func TestStreamOverTLSHasAnEventForEachToken(t *testing.T) {
	certificateSource := httptest.NewUnstartedServer(nil)
	certificateSource.EnableHTTP2 = true
	certificateSource.StartTLS()
	defer certificateSource.Close()
	models, err := scenario.Parse([]byte(`models: {rationale_bytes: 4000, defaults: {malformed_rate: 0, latency: {min: 0s, median: 0s}}}`))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		_ = Serve(t.Context(), listener, models, func() time.Duration { return 0 }, &tls.Config{Certificates: certificateSource.TLS.Certificates})
	}()

	response, err := certificateSource.Client().Do(newCompletionRequest(t, "https://"+listener.Addr().String(), 0))
	require.NoError(t, err)
	defer response.Body.Close()
	events, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, 2, response.ProtoMajor)
	tokenCount := strings.Count(string(events), `"delta":{"content":`)
	require.Greater(t, tokenCount, 1000)
	require.Contains(t, string(events), fmt.Sprintf(`"completion_tokens":%d`, tokenCount))
}
