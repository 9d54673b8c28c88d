package model

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"text/template"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
)

// SimulatorFingerprint is the system_fingerprint of every reply of `quorate sim serve`.
const SimulatorFingerprint = "quorate-simulator"

// maxResponseBytes leaves room for JSON escapes and for reasoning text beside the reply.
const maxResponseBytes = 16 * claim.MaxReplyBytes

// The errors of a call whose HTTP request succeeded.
var (
	ErrRefused         = errors.New("model refused to answer")
	ErrEmptyResponse   = errors.New("model response has no content")
	ErrIncomplete      = errors.New(`model response has a finish_reason other than "stop"`)
	ErrInvalidResponse = fmt.Errorf("model response is not a JSON chat completion of at most %d bytes", maxResponseBytes)
	ErrSimulator       = errors.New("model endpoint is the simulator, but cluster.json does not mark the cluster as simulated")
)

// endpoint calls a chat-completions endpoint with one immutable configuration.
type endpoint struct {
	config         *configuration
	prompt         *template.Template
	service        openai.ChatCompletionService
	allowSimulator bool
}

func newEndpoint(config *configuration, client *http.Client, allowSimulator bool) (*endpoint, error) {
	prompt, err := parsePrompt(config.promptTemplate)
	if err != nil {
		return nil, err
	}
	// Unlike openai.NewClient, a service ignores the OPENAI_* environment
	// variables, so one provider's key is never sent to another.
	service := openai.NewChatCompletionService(
		option.WithBaseURL(config.BaseURL), option.WithAPIKey(config.apiKey), option.WithHTTPClient(client),
		option.WithMaxRetries(*config.MaxRetries), option.WithMiddleware(limitResponseSize))
	return &endpoint{config: config, prompt: prompt, service: service, allowSimulator: allowSimulator}, nil
}

func limitResponseSize(request *http.Request, next option.MiddlewareNext) (*http.Response, error) {
	response, err := next(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxResponseBytes)
	}
	return response, err
}

// requestCompletion returns the reply's text. Beside an error it returns any
// refusal or partial text, which is stored for the audit.
func (e *endpoint) requestCompletion(ctx context.Context, subject *claim.Claim, policy *checker.Policy) (string, error) {
	instructions, err := renderPrompt(e.prompt, policy)
	if err != nil {
		return "", err
	}
	request := openai.ChatCompletionNewParams{
		Model:    e.config.Model,
		Messages: []openai.ChatCompletionMessageParamUnion{openai.SystemMessage(instructions), openai.UserMessage(quoteClaim(subject))},
		ResponseFormat: openai.ChatCompletionNewParamsResponseFormatUnion{OfJSONSchema: &openai.ResponseFormatJSONSchemaParam{
			JSONSchema: openai.ResponseFormatJSONSchemaJSONSchemaParam{Name: "claim_decision", Strict: openai.Bool(true), Schema: buildReplySchema(policy)},
		}},
	}
	if e.config.Temperature != nil {
		request.Temperature = openai.Float(*e.config.Temperature)
	}
	if e.config.MaxCompletionTokens > 0 {
		request.MaxCompletionTokens = openai.Int(e.config.MaxCompletionTokens)
	}
	var options []option.RequestOption
	if deadline, ok := ctx.Deadline(); ok {
		// A Retry-After beyond the deadline fails the call immediately, so the
		// other replicas do not wait for this abstention.
		options = append(options, option.WithMaxRetryDelay(max(time.Until(deadline), time.Millisecond)))
	}
	completion, err := e.service.New(ctx, request, options...)
	if err != nil {
		return "", sanitizeError(ctx, err)
	}
	return e.extractText(completion)
}

// markupEscaper applies JSON escapes to the characters that start a chat
// template's control tokens, such as <|im_start|> and [INST]. The encoding of
// a claim has no array, so these characters occur only inside strings.
var markupEscaper = strings.NewReplacer("<", `\u003c`, "[", `\u005b`)

func quoteClaim(subject *claim.Claim) string { return markupEscaper.Replace(string(subject.Encode())) }

// sanitizeError removes the response body from err, because a provider may
// repeat the key or the claim in it, and the caller logs the error.
func sanitizeError(ctx context.Context, err error) error {
	if status, ok := errors.AsType[*openai.Error](err); ok {
		return fmt.Errorf("model endpoint returned HTTP %d %s", status.StatusCode, http.StatusText(status.StatusCode))
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if transportError, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("model request failed: %w", transportError)
	}
	return ErrInvalidResponse
}

func (e *endpoint) extractText(completion *openai.ChatCompletion) (string, error) {
	if completion == nil || len(completion.Choices) == 0 {
		return "", ErrEmptyResponse
	}
	//nolint:staticcheck // The field is deprecated for hosted models; the simulator always sets it.
	if completion.SystemFingerprint == SimulatorFingerprint && !e.allowSimulator {
		return "", ErrSimulator
	}
	choice := &completion.Choices[0]
	switch {
	case choice.Message.Refusal != "":
		return choice.Message.Refusal, ErrRefused
	case choice.FinishReason != "stop":
		return choice.Message.Content, fmt.Errorf("%w: %.16q", ErrIncomplete, choice.FinishReason)
	case strings.TrimSpace(choice.Message.Content) == "":
		return "", ErrEmptyResponse
	}
	return choice.Message.Content, nil
}
