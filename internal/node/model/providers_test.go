package model_test

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
)

// provider is a mock of one API. Its formats follow documentation and public reports, and its messages are shortened.
type provider struct {
	url string
	// keyHeader carries the bare key. Without it, the key is a bearer token.
	keyHeader string
	// refusedMembers of a request get HTTP 422.
	refusedMembers []string
	// wrongKey is also the response to an expired token.
	wrongKey response
	stream   string
	// failures is indexed by a part of the result of describeError.
	failures map[string]response
}

const (
	tooLong      = "claim: prompt may not fit"
	noCredit     = "operator: the account's credit"
	unknownModel = "operator: check base_url and model"
	roleEvent    = `data: {"model":"MODEL","object":"chat.completion.chunk","choices":[{"index":0,"delta":{"role":"assistant","content":""}}]}` + "\n\n"
	// lastEvent has both the finish_reason and the usage.
	lastEvent = `data: {"choices":[{"index":0,"delta":{"content":""},"finish_reason":"stop"}],"usage":{"prompt_tokens":900,"completion_tokens":60}}` + "\n\n"
)

var providers = map[string]provider{
	"OpenAI": {
		url:            "https://api.openai.com/v1",
		refusedMembers: []string{"max_tokens"},
		wrongKey:       response{401, nil, `{"error":{"message":"Incorrect API key provided: stale","type":"invalid_request_error","param":null,"code":"invalid_api_key"}}`},
		stream:         strings.Replace(roleEvent, "MODEL", "MODEL-2025-08-07", 1) + strings.ReplaceAll(approvalStream, "null}]}", `null}],"usage":null,"obfuscation":"x7"}`),
		failures: map[string]response{
			"rate limit: 1.5s":      {429, http.Header{"Retry-After-Ms": {"1500"}, "Retry-After": {"2"}}, `{"error":{"message":"Rate limit reached.","type":"tokens","code":"rate_limit_exceeded"}}`},
			noCredit:                {429, nil, `{"error":{"message":"Check your plan.","type":"insufficient_quota","code":"insufficient_quota"}}`},
			"operator: one request": {429, nil, `{"error":{"message":"Request too large for MODEL on tokens per min.","type":"tokens","code":"rate_limit_exceeded"}}`},
			unknownModel:            {404, nil, `{"error":{"type":"invalid_request_error","code":"model_not_found"}}`},
			"without temperature":   {400, nil, `{"error":{"type":"invalid_request_error","param":"temperature","code":"unsupported_value"}}`},
			tooLong:                 {400, nil, `{"error":{"type":"invalid_request_error","param":"messages","code":"context_length_exceeded"}}`},
			"claim: model refused":  {400, nil, `{"error":{"type":"invalid_request_error","code":"invalid_prompt"}}`},
		},
	},
	"Azure OpenAI": {
		url:       "https://RESOURCE.openai.azure.com/openai/deployments/DEPLOYMENT/chat/completions?api-version=2024-10-21",
		keyHeader: "api-key",
		wrongKey:  response{401, nil, `{"error":{"code":"401","message":"Access denied due to invalid subscription key."}}`},
		stream: `data: {"id":"","model":"","object":"","choices":[],"prompt_filter_results":[{"prompt_index":0,"content_filter_results":{}}]}` + "\n\n" + roleEvent + buildEvents(approval) + finishEvent +
			`data: {"model":"","choices":[{"index":0,"finish_reason":null,"content_filter_offsets":{"check_offset":99}}]}` + "\n\n" + usageEvent + doneEvent,
		failures: map[string]response{
			"rate limit: 37s":      {429, http.Header{"Retry-After": {"37"}}, `{"error":{"code":"429","message":"Requests have exceeded token rate limit."}}`},
			unknownModel:           {404, nil, `{"error":{"code":"DeploymentNotFound","message":"The API deployment does not exist."}}`},
			"claim: model refused": {400, nil, `{"error":{"param":"prompt","code":"content_filter","status":400,"innererror":{"code":"ResponsibleAIPolicyViolation"}}}`},
			"claim: model response has a finish_reason": buildCompletion(nil, "content_filter", 900),
		},
	},
	"Anthropic": {
		url:      "https://api.anthropic.com/v1",
		wrongKey: response{401, nil, `{"type":"error","error":{"type":"authentication_error","message":"Invalid key."}}`},
		stream:   roleEvent + `data: {"type": "ping"}` + "\n\n" + buildEvents(approval) + lastEvent + doneEvent,
		failures: map[string]response{
			"rate limit: 9s":      {429, http.Header{"Retry-After": {"9"}}, `{"type":"error","error":{"type":"rate_limit_error"}}`},
			"outage: HTTP 529":    {529, nil, `{"type":"error","error":{"type":"overloaded_error"}}`},
			"outage: HTTP 200 OK": {200, nil, roleEvent + "event: error\n" + `data: {"type":"error","error":{"type":"overloaded_error"}}` + "\n\n"},
			noCredit:              {400, nil, `{"type":"error","error":{"type":"invalid_request_error","message":"Your credit balance is too low."}}`},
			unknownModel:          {404, nil, `{"type":"error","error":{"type":"not_found_error","message":"model: MODEL"}}`},
			tooLong:               {400, nil, `{"type":"error","error":{"type":"invalid_request_error","message":"prompt is too long: 215000 tokens"}}`},
		},
	},
	"Gemini": {
		url:      "https://generativelanguage.googleapis.com/v1beta/openai",
		wrongKey: response{400, nil, `[{"error":{"code":400,"message":"API key not valid.","status":"INVALID_ARGUMENT","details":[{"reason":"API_KEY_INVALID"}]}}]`},
		stream:   strings.ReplaceAll(buildEvents(approval), `,"finish_reason":null}]`, `}],"usage":{"prompt_tokens":900}`) + lastEvent + doneEvent,
		failures: map[string]response{
			"rate limit: 41s": {429, nil, `[{"error":{"code":429,"message":"You exceeded your current quota, please check your plan and billing details.","status":"RESOURCE_EXHAUSTED",
				"details":[{"@type":"type.googleapis.com/google.rpc.QuotaFailure"},{"@type":"type.googleapis.com/google.rpc.RetryInfo","retryDelay":"41s"}]}}]`},
			"outage: HTTP 503 Service Unavailable status=UNAVAILABLE": {503, nil, `[{"error":{"code":503,"status":"UNAVAILABLE"}}]`},
			tooLong: {400, nil, `[{"error":{"code":400,"message":"The input token count (2000000) exceeds the maximum.","status":"INVALID_ARGUMENT"}}]`},
		},
	},
	"Vertex AI": {
		url:      "https://LOCATION-aiplatform.googleapis.com/v1beta1/projects/PROJECT/locations/LOCATION/endpoints/openapi",
		wrongKey: response{401, nil, `[{"error":{"code":401,"status":"UNAUTHENTICATED","details":[{"reason":"ACCESS_TOKEN_EXPIRED"}]}}]`},
		stream:   strings.Replace(roleEvent, "MODEL", "google/MODEL", 1) + buildEvents(approval) + lastEvent + doneEvent,
		failures: map[string]response{
			"rate limit: 0s": {429, nil, `[{"error":{"code":429,"message":"Resource exhausted.","status":"RESOURCE_EXHAUSTED"}}]`},
			noCredit:         {403, nil, `[{"error":{"code":403,"status":"PERMISSION_DENIED","details":[{"reason":"BILLING_DISABLED"}]}}]`},
			unknownModel:     {404, nil, `[{"error":{"code":404,"status":"NOT_FOUND"}}]`},
		},
	},
	"Amazon Bedrock": {
		url:      "https://bedrock-runtime.REGION.amazonaws.com/openai/v1",
		wrongKey: response{403, nil, `{"Message":"Authentication failed."}`},
		stream:   roleEvent + buildEvents("<reasoning>Subtract</reasoning>") + buildEvents("<reasoning>.</reasoning>") + approvalStream,
		failures: map[string]response{
			"rate limit: 0s":   {429, nil, `{"message":"Too many tokens, please wait."}`},
			"outage: HTTP 424": {424, nil, `{"message":"The model failed."}`},
			unknownModel:       {400, nil, `{"message":"The provided model identifier is invalid."}`},
			tooLong:            {400, nil, `{"message":"Input is too long for requested model."}`},
		},
	},
	"Mistral": {
		url:            "https://api.mistral.ai/v1",
		refusedMembers: []string{"stream_options", "max_completion_tokens"},
		wrongKey:       response{401, nil, `{"message":"Unauthorized"}`},
		stream:         roleEvent + `data: {"choices":[{"delta":{"content":[{"type":"thinking","thinking":[{"type":"text","text":"{"}]}]}}]}` + "\n\n" + buildEvents(approval) + lastEvent + doneEvent,
		failures: map[string]response{
			"rate limit: 0s": {429, nil, `{"object":"error","message":"Rate limit exceeded","type":"rate_limited","code":"1300"}`},
			unknownModel:     {400, nil, `{"object":"error","message":"Invalid model: MODEL","type":"invalid_model"}`},
			tooLong:          {400, nil, `{"object":"error","message":"Prompt is too large for model with 131072 maximum context length"}`},
			"operator: try extra_body.stream_options": {422, nil, `{"object":"error","message":{"detail":[{"type":"extra_forbidden","loc":["body","stream_options"],"input":"context length"}]}}`},
		},
	},
	"vLLM": {
		url:      "https://HOST/v1",
		wrongKey: response{401, nil, `{"error":"Unauthorized"}`},
		stream:   roleEvent + strings.ReplaceAll(buildEvents(denial), `"content"`, `"reasoning"`) + approvalStream,
		failures: map[string]response{
			unknownModel:          {404, nil, `{"error":{"message":"The model does not exist.","type":"NotFoundError","code":404}}`},
			tooLong:               {400, nil, `{"object":"error","message":"This model's maximum context length is 8192 tokens.","type":"BadRequestError","code":400}`},
			"outage: HTTP 200 OK": {200, nil, roleEvent + `data: {"error":{"type":"InternalServerError","code":500}}` + "\n\n" + doneEvent},
		},
	},
	"OpenRouter": {url: "https://openrouter.ai/api/v1", failures: map[string]response{
		noCredit:         {402, nil, `{"error":{"code":402}}`},
		"rate limit: 2s": {402, http.Header{"Retry-After": {"2"}}, `{"error":{"code":402}}`},
	}},
	"DeepSeek": {url: "https://api.deepseek.com", refusedMembers: []string{"json_schema"}},
	"Together": {url: "https://api.together.xyz/v1"},
}

func (p provider) serveRequest(request *http.Request, body string) response {
	for _, member := range p.refusedMembers {
		if strings.Contains(body, `"`+member+`":`) {
			return response{status: http.StatusUnprocessableEntity}
		}
	}
	switch {
	case strings.TrimSuffix(request.URL.String(), "/chat/completions") != p.url:
		return response{status: http.StatusNotFound}
	case p.keyHeader != "" && request.Header.Get(p.keyHeader) != "secret", p.keyHeader == "" && request.Header.Get("Authorization") != "Bearer secret":
		return response{status: cmp.Or(p.wrongKey.status, http.StatusUnauthorized), body: p.wrongKey.body}
	case strings.Contains(body, `"stream":true`):
		return response{body: cmp.Or(p.stream, approvalStream)}
	}
	return buildReply(approval)
}

// describeError returns the class of err, and what a caller needs of it.
func describeError(err error) string {
	switch failure, isFailure := errors.AsType[*model.EndpointError](err); {
	case err == nil:
		return "no error"
	case !isFailure || failure.BlamesClaim():
		return "claim: " + err.Error()
	case failure.IsRateLimited:
		return "rate limit: " + failure.RetryAfter.String()
	case failure.IsTransient:
		return "outage: " + strings.TrimPrefix(err.Error(), "model endpoint returned ")
	}
	_, hint, _ := strings.Cut(err.Error(), "(")
	return "operator: " + hint
}

func enableStream(settings string) string {
	return strings.Replace(settings, "{", `{"stream": true,`, 1)
}

func TestDocumentedExamplesVote(t *testing.T) {
	for name, mock := range providers {
		for _, settings := range []string{"\ufeff" + readExampleSettings(t, name), enableStream(readExampleSettings(t, name))} {
			result := evaluateClaim(t, settings, "Dent.", mock.serveRequest)
			assert.Equal(t, []any{claim.Approve, 60}, []any{result.Form.Verdict, result.completionTokenCount}, "%s: %v", name, result.Cause)
		}
	}
	for _, name := range []string{"llama.cpp", "Ollama"} {
		assert.NoError(t, evaluateClaim(t, readExampleSettings(t, name), "Dent.", serveInOrder(buildReply(approval))).Cause, name)
	}
}

func TestErrorsOfProvidersAreClassified(t *testing.T) {
	for name, mock := range providers {
		for expected, failure := range mock.failures {
			_, err := askWithNarrative(openModel(t, enableStream(readExampleSettings(t, name)), serveInOrder(failure)), strings.Repeat("Dent. ", 1000))
			assert.Contains(t, describeError(err), expected, name)
		}
	}
}

func TestRenewedKeyAppliesWithinASecond(t *testing.T) {
	captureStandardLog(t)
	for name, mock := range providers {
		synctest.Test(t, func(t *testing.T) {
			directory := t.TempDir()
			source := openDirectory(t, directory, readExampleSettings(t, name))
			model.SetTransport(source, endpointFunc(mock.serveRequest))
			// A job that rewrites the file leaves it empty for a moment.
			for _, step := range [][2]string{{"stale", "operator: the key is wrong"}, {"secret\n", "no error"}, {"", "no error"}} {
				writeFile(t, directory, "api-key", step[0])
				time.Sleep(time.Second)
				_, err := askWithNarrative(source, "Dent.")
				assert.Contains(t, describeError(err), step[1], name)
			}
		})
	}
}

func TestFaultOfTheSettingsIsNeverACauseInTheClaim(t *testing.T) {
	for narrative, message := range map[string]string{
		"Dent.":                                  "max_tokens is too large for the maximum context length.",
		"content_filter":                         "Invalid input: content_filter",
		strings.Repeat("Context length. ", 1000): "Invalid input: Context length.",
	} {
		_, err := askWithNarrative(openModel(t, defaultSettings, serveInOrder(response{400, nil, `{"message":"` + message + `"}`})), narrative)
		require.ErrorAs(t, err, new(*model.EndpointError), message)
	}
}

func TestTokenEstimateFollowsTheAccounting(t *testing.T) {
	for members, expected := range map[string]int{
		`"stream": false`:                                             900 + 60,
		`"max_completion_tokens": 9000`:                               900 + 9000,
		`"extra_body": {"max_tokens": 8000}`:                          900 + 8000,
		`"max_completion_tokens": 9000, "token_accounting": "usage"`:  900 + 60,
		`"max_completion_tokens": 9000, "token_accounting": "prompt"`: 900,
	} {
		source := openModel(t, addSetting(members), serveInOrder(buildReply(approval)))
		_, err := askWithNarrative(source, "Dent.")
		require.NoError(t, err)
		require.Equal(t, expected, source.(model.Metered).EstimateTokenCount(model.Call{Claim: buildClaim("Dent."), Policy: checker.GetDefaultPolicy()}), members)
	}
}

// quorate init decodes Settings as a member of models.json.
func TestNestedSettingsAcceptRetiredKeys(t *testing.T) {
	require.NoError(t, json.Unmarshal([]byte(`[{"hedging": "off", "max_retries": 2}]`), new([]model.Settings), json.RejectUnknownMembers(true)))
}
