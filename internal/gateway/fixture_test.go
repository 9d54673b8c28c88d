package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

const (
	// Every model refuses a claim with abortNarrative, and waits for releaseModels on one with
	// delayNarrative.
	abortNarrative = "abort"
	delayNarrative = "delay"
	// On these the models agree only on the verdict, which yields a verdict commit.
	approveVerdictNarrative = "approve different amounts"
	denyVerdictNarrative    = "deny for different reasons"
	// On splitNarrative half of the models approve, which is an abort that counts toward max_attempts.
	splitNarrative = "split"
	// On denyNarrative, and on payNarrativePrefix followed by cents, they agree on everything.
	denyNarrative      = "deny"
	payNarrativePrefix = "pay "
)

type scriptedModel struct {
	model.Model
	nodeIndex int
	released  <-chan struct{}
	// failingCount is the number of nodes, from index 0, whose model returns errors.
	failingCount *atomic.Int32
}

func formatReply(verdict claim.Verdict, payoutCents any, reasonCode string) (model.Reply, error) {
	text := fmt.Appendf(nil, `{"rationale":"Scripted.","verdict":"%s","payout":%ve-2,"reason_codes":[%q]}`, verdict, payoutCents, reasonCode)
	return model.Reply{Text: text, PromptVersion: "v1"}, nil
}

func (m scriptedModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	if m.nodeIndex < int(m.failingCount.Load()) {
		return model.Reply{}, &model.EndpointError{Cause: errors.New("the endpoint is down")}
	}
	if cents, isPayable := strings.CutPrefix(call.Claim.Narrative, payNarrativePrefix); isPayable {
		return formatReply(claim.Approve, cents, "COVERED_LOSS")
	}
	switch call.Claim.Narrative {
	case approveVerdictNarrative:
		return formatReply(claim.Approve, 100_000*(1+m.nodeIndex), "COVERED_LOSS")
	case denyVerdictNarrative:
		return formatReply(claim.Deny, 0, []string{"EXCLUDED_PERIL", "SUSPECTED_FRAUD"}[m.nodeIndex%2])
	case splitNarrative:
		if m.nodeIndex%2 == 0 {
			return formatReply(claim.Approve, 1000, "COVERED_LOSS")
		}
		fallthrough
	case denyNarrative:
		return formatReply(claim.Deny, 0, "EXCLUDED_PERIL")
	case abortNarrative:
		return model.Reply{Text: []byte("I cannot decide this claim."), PromptVersion: "v1"}, nil
	case delayNarrative:
		select {
		case <-m.released:
		case <-ctx.Done():
		}
	}
	return m.Model.Ask(ctx, call)
}

// fixture is a running cluster, and an HTTP client that validates every response against the
// gateway's OpenAPI document.
type fixture struct {
	*testcluster.Cluster
	t                 *testing.T
	api               *api.Client
	verifier          *verify.Verifier
	router            routers.Router
	releaseModels     func()
	failingModelCount atomic.Int32
}

func newFixture(t *testing.T, options testcluster.Options) *fixture {
	released := make(chan struct{})
	f := &fixture{t: t, releaseModels: sync.OnceFunc(func() { close(released) })}
	options.ConfigureNode = func(nodeIndex int, options *node.Options) {
		options.Model = scriptedModel{options.Model, nodeIndex, released, &f.failingModelCount}
	}
	f.Cluster = testcluster.Start(t, options)
	document, err := openapi3.NewLoader().LoadFromFile("openapi.json")
	require.NoError(t, err)
	f.router, err = legacy.NewRouter(document)
	require.NoError(t, err)
	f.verifier, err = verify.New(f.Config)
	require.NoError(t, err)
	f.api = api.NewClient(f.GatewayURL, f.Token)
	f.api.HTTPClient.Transport = f
	return f
}

func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Close = true
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(bytes.NewReader(body))
	if route, parameters, routeError := f.router.FindRoute(request); routeError == nil {
		assert.NoError(f.t, openapi3filter.ValidateResponse(request.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route},
			Status:                 response.StatusCode,
			Header:                 response.Header,
			Body:                   io.NopCloser(bytes.NewReader(body)),
			Options:                &openapi3filter.Options{IncludeResponseStatus: true},
		}), "%s %s", request.Method, request.URL)
	}
	return response, err
}

type reply struct {
	status int
	header http.Header
	body   []byte
}

func (f *fixture) sendWithAuthorization(authorization, method, target string, body io.Reader) reply {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.GatewayURL+target, body)
	require.NoError(f.t, err)
	request.Header.Set("Authorization", authorization)
	response, err := f.api.HTTPClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return reply{response.StatusCode, response.Header, content}
}

func (f *fixture) sendRequest(method, target, body string) reply {
	f.t.Helper()
	return f.sendWithAuthorization("Bearer "+f.Token, method, target, strings.NewReader(body))
}

func (f *fixture) requireProblem(received reply, expectedStatus int, expectedCode string) api.Problem {
	f.t.Helper()
	var problem api.Problem
	require.Equal(f.t, expectedStatus, received.status, "%s", received.body)
	require.Equal(f.t, api.ProblemContentType, received.header.Get("Content-Type"))
	require.NoError(f.t, json.Unmarshal(received.body, &problem))
	require.Equal(f.t, expectedStatus, problem.Status)
	require.Equal(f.t, expectedCode, problem.Code)
	return problem
}

// requireVerifiable checks that `quorate verify` accepts the body of a GET.
func (f *fixture) requireVerifiable(target string) {
	f.t.Helper()
	received := f.sendRequest(http.MethodGet, target, "")
	require.Equal(f.t, http.StatusOK, received.status, "%s", received.body)
	_, err := f.verifier.VerifyDocument(received.body)
	require.NoError(f.t, err, target)
}

func (f *fixture) decideClaim(subject *claim.Claim) *verify.Result {
	f.t.Helper()
	result, err := f.api.Decide(f.t.Context(), subject)
	require.NoError(f.t, err)
	require.NoError(f.t, f.verifier.VerifyResult(result))
	return result
}

func newClaim(claimID string, attempt int, narrative string) *claim.Claim {
	subject, _ := claim.Parse([]byte(validClaim))
	subject.ID, subject.Attempt, subject.Narrative = claimID, attempt, narrative
	return subject
}
