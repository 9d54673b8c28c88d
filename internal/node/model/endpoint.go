package model

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"text/template"

	"github.com/lorvane/quorate/checker"
)

type object = map[string]any

// endpoint calls a chat-completions endpoint with one immutable configuration.
type endpoint struct {
	config         *configuration
	template       *template.Template
	client         *http.Client
	allowSimulator bool
	url            string
	header         http.Header
	// lastPrompt caches the prompt of the policy that the last call used.
	lastPrompt atomic.Pointer[prompt]
	history    *evidenceHistory
}

func newEndpoint(config *configuration, client *http.Client, allowSimulator bool) (*endpoint, error) {
	parsed, err := parsePromptTemplate(config.promptTemplate)
	if err != nil {
		return nil, err
	}
	address, err := url.Parse(config.BaseURL)
	if err != nil {
		return nil, err
	}
	query := url.Values{}
	for name, value := range config.Query {
		query.Set(name, value)
	}
	address.RawQuery = query.Encode()
	header := http.Header{"Content-Type": {"application/json"}, "Accept": {"application/json"}}
	for name, value := range config.Headers {
		header.Set(name, value)
	}
	if config.APIKeyHeader != "" {
		header.Set(config.APIKeyHeader, config.apiKey)
	} else if config.apiKey != "" {
		header.Set("Authorization", "Bearer "+config.apiKey)
	}
	return &endpoint{
		config: config, template: parsed, client: client, allowSimulator: allowSimulator,
		url: address.JoinPath("chat/completions").String(), header: header, history: newEvidenceHistory(),
	}, nil
}

// requestCompletion makes one request. Beside an error, the reply holds any refusal or partial
// text, which is stored for the audit.
func (e *endpoint) requestCompletion(ctx context.Context, call Call) (Reply, error) {
	reply := Reply{PromptVersion: e.config.PromptVersion, ModelName: e.config.Model}
	instructions, err := e.getPrompt(call.Policy)
	if err != nil {
		return reply, err
	}
	reply.PromptDigest = instructions.digest[:]
	request := chatRequest{
		instructions: instructions.text, userText: quoteClaim(call.Claim), replySchema: instructions.replySchema,
		recordProbe: call.RecordContextProbe,
	}
	e.prepareTruncationCheck(ctx, request)
	response, err := e.postRequest(ctx, request)
	if err != nil {
		return reply, err
	}
	reply.PromptTokenCount, reply.CompletionTokenCount = response.Usage.countTokens()
	if reply.Text, err = response.extractText(e.allowSimulator); err != nil || response.SystemFingerprint == SimulatorFingerprint {
		return reply, err // The simulator has no context limit.
	}
	return reply, e.checkTruncation(ctx, request, reply)
}

func (e *endpoint) getPrompt(policy *checker.Policy) (*prompt, error) {
	if last := e.lastPrompt.Load(); last != nil && last.policy == policy {
		return last, nil
	}
	rendered, err := renderPrompt(e.template, policy)
	e.lastPrompt.Store(rendered)
	return rendered, err
}

// postRequest returns a completion with at least one choice, an *EndpointError, or the error of ctx.
func (e *endpoint) postRequest(ctx context.Context, chat chatRequest) (*completion, error) {
	body, err := e.encodeRequest(chat)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url, bytes.NewReader(body))
	if err != nil {
		return nil, convertTransportError(ctx, err)
	}
	request.Header = e.header.Clone()
	response, err := e.client.Do(request)
	if err != nil {
		return nil, convertTransportError(ctx, err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return nil, convertTransportError(ctx, err)
	}
	return e.decodeResponse(response, content)
}

// convertTransportError omits the URL, because a query parameter may be a credential.
func convertTransportError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err
	}
	return &EndpointError{Cause: fmt.Errorf("model request failed: %w", err), IsTransient: true}
}

// refuseForeignRedirect keeps the claim and the key's header at the origin of base_url.
func refuseForeignRedirect(next *http.Request, previous []*http.Request) error {
	const maxRedirectCount = 10
	if first := previous[0].URL; next.URL.Scheme != first.Scheme || next.URL.Host != first.Host || len(previous) > maxRedirectCount {
		return http.ErrUseLastResponse
	}
	return nil
}
