package model

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync/atomic"
	"text/template"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/config/descriptors"
	"github.com/lorvane/quorate/internal/node/spool"
)

// An HTTP/2 connection gets a ping after a silence of pingTimeout, and is closed after another.
const pingTimeout = 5 * time.Second

type object = map[string]any

// endpoint calls a chat-completions endpoint with one immutable configuration.
type endpoint struct {
	config         *configuration
	template       *template.Template
	client         *http.Client
	allowSimulator bool
	// lastPrompt caches the prompt of the policy that the last call used, and lastFrame its encoding.
	lastPrompt atomic.Pointer[prompt]
	lastFrame  atomic.Pointer[requestFrame]
	// usage and measurement pass to the next endpoint if only the key or the limits change.
	usage       *usageAverage
	measurement *contextMeasurement
	// connectionResets closes the idle connections once for many lost requests. Its interval is shorter than
	// the time that reveals a loss, so the connections that it spares are newer than the fault.
	connectionResets rate.Sometimes
}

func newEndpoint(config *configuration, client *http.Client, allowSimulator bool) (*endpoint, error) {
	parsed, err := template.New("prompt_file").Parse(config.promptTemplate)
	return &endpoint{
		config: config, template: parsed, client: client, allowSimulator: allowSimulator,
		usage: &usageAverage{}, measurement: newContextMeasurement(config.ContextTokens), connectionResets: rate.Sometimes{Interval: pingTimeout},
	}, err
}

// requestCompletion makes one request. Beside an error, the reply holds any refusal or partial
// text, which is stored for the audit.
func (e *endpoint) requestCompletion(ctx context.Context, call Call) (reply Reply, promptBytes int, err error) {
	reply = Reply{PromptVersion: e.config.PromptVersion, ModelName: e.config.Model}
	if call.IsBrief {
		return reply, 0, e.requestBriefReply(ctx)
	}
	instructions, err := e.getPrompt(call.Policy)
	if err != nil {
		return reply, 0, &EndpointError{Cause: err}
	}
	reply.PromptDigest = instructions.digest[:]
	request := chatRequest{instructions: instructions.text, subject: call.Claim, nonce: rand.Uint32(), replySchema: instructions.replySchema}
	response, err := e.postClaim(ctx, request)
	if err != nil {
		return reply, 0, err
	}
	reply.ModelName = cmp.Or(response.model, reply.ModelName)
	reply.PromptTokenCount, reply.CompletionTokenCount = response.usage.countTokens()
	promptBytes = request.getByteCount()
	e.usage.recordReply(promptBytes, reply)
	reply.Text, err = response.extractText(e.allowSimulator)
	return reply, promptBytes, err
}

// requestBriefReply accepts a reply that a limit has ended, because a reasoning model may use up its reply limit.
func (e *endpoint) requestBriefReply(ctx context.Context) error {
	response, err := e.postRequest(ctx, chatRequest{instructions: briefInstruction, userText: insertNonce(briefInstruction+" {}", rand.Uint32())})
	if err == nil && slices.Contains(completeFinishReasons, response.finishReason) && !briefReplyPattern.Match(response.text) {
		return errUnexpectedBriefReply
	}
	return err
}

func (e *endpoint) getPrompt(policy *checker.Policy) (*prompt, error) {
	if last := e.lastPrompt.Load(); last != nil && last.policy == policy {
		return last, nil
	}
	rendered, err := renderPrompt(e.template, policy)
	e.lastPrompt.Store(rendered)
	return rendered, err
}

// postClaim adds the wait for a connection to a failure.
func (e *endpoint) postClaim(ctx context.Context, chat chatRequest) (*completion, error) {
	startTime := time.Now()
	// connectionDelay is negative during a wait. net/http waits again only if the server has not processed the request.
	var connectionDelay atomic.Int64
	decoded, err := e.postRequest(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { connectionDelay.Store(-1) },
		GotConn: func(httptrace.GotConnInfo) { connectionDelay.Store(int64(time.Since(startTime))) },
	}), chat)
	if failure, isFailure := errors.AsType[*EndpointError](err); isFailure {
		delay := time.Duration(connectionDelay.Load())
		failure.IsUnsent, failure.ConnectionDelay = delay < 0, max(0, delay)
	}
	return decoded, err
}

// postRequest returns the error of ctx if that has ended the request.
func (e *endpoint) postRequest(ctx context.Context, chat chatRequest) (*completion, error) {
	startTime := time.Now()
	decoded, err := e.exchangeMessages(ctx, chat)
	if err == nil || ctx.Err() == nil {
		return decoded, err
	}
	// HTTP/1.1 has no ping. If the network has dropped this connection, it has dropped the idle ones too.
	if time.Since(startTime) >= 2*pingTimeout {
		e.connectionResets.Do(e.client.CloseIdleConnections)
	}
	return nil, ctx.Err()
}

func (e *endpoint) exchangeMessages(ctx context.Context, chat chatRequest) (*completion, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	buffer := spool.GetBuffer(ctx)
	request, err := e.buildRequest(ctx, buffer.GetPool(), chat)
	if err != nil {
		return nil, err
	}
	response, err := e.client.Do(request)
	if err != nil {
		return nil, newTransportError(err)
	}
	defer response.Body.Close()
	decoded, err := readCompletion(response, e.config, buffer)
	if body, isReported := errors.AsType[errorBody](err); isReported {
		err = e.newStatusError(chat, response, body)
	}
	if failure, isFailure := errors.AsType[*EndpointError](err); isFailure {
		failure.HasPartialReply = failure.HasPartialReply || decoded != nil && decoded.hasBegun
		return nil, err
	} else if err == nil && e.config.Stream {
		// An HTTP/1.1 connection is reused only if its body has been read past the last event.
		const drainTimeout = 50 * time.Millisecond
		defer time.AfterFunc(drainTimeout, cancel).Stop()
		_, _ = io.Copy(io.Discard, response.Body)
	}
	return decoded, err
}

// newTransportError omits the URL, because a query parameter may be a credential.
func newTransportError(err error) error {
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err
	}
	return newTransientError(fmt.Errorf("model request failed: %w", redactedError{err}))
}

func newHTTPClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = HighestMaxConcurrency, HighestMaxConcurrency
	transport.MaxConnsPerHost = descriptors.GetModelConnectionLimit()
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout, WriteByteTimeout: 2 * pingTimeout}
	return &http.Client{Transport: newDialPacer(transport), CheckRedirect: refuseForeignRedirect}
}

// refuseForeignRedirect keeps the claim and the key's header at the origin of base_url.
func refuseForeignRedirect(next *http.Request, previous []*http.Request) error {
	const maxRedirectCount = 10
	if first := previous[0].URL; next.URL.Scheme != first.Scheme || next.URL.Host != first.Host || len(previous) > maxRedirectCount {
		return http.ErrUseLastResponse
	}
	return nil
}
