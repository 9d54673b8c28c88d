package model

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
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
		option.WithMaxRetries(*config.MaxRetries), option.WithMiddleware(bufferResponse))
	return &endpoint{config: config, prompt: prompt, service: service, allowSimulator: allowSimulator}, nil
}

// bufferResponse reads up to maxResponseBytes inside the SDK's retry loop, so that
// a connection that fails during the body is retried like any other.
func bufferResponse(request *http.Request, next option.MiddlewareNext) (*http.Response, error) {
	response, err := next(request)
	if err != nil {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return nil, &url.Error{Op: "Read", URL: request.URL.String(), Err: err}
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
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
	var response *http.Response
	options := []option.RequestOption{option.WithResponseInto(&response)}
	if deadline, ok := ctx.Deadline(); ok {
		// A Retry-After beyond the deadline fails the call immediately, so the
		// other replicas do not wait for this abstention.
		options = append(options, option.WithMaxRetryDelay(max(time.Until(deadline), time.Millisecond)))
	}
	completion, err := e.service.New(ctx, request, options...)
	if err != nil {
		return "", e.sanitizeError(ctx, response, err)
	}
	return e.extractText(completion)
}

// markupEscaper applies JSON escapes to the characters that start a chat
// template's control tokens, such as <|im_start|> and [INST]. The encoding of
// a claim has no array, so these characters occur only inside strings.
var markupEscaper = strings.NewReplacer("<", `\u003c`, "[", `\u005b`)

func quoteClaim(subject *claim.Claim) string { return markupEscaper.Replace(string(subject.Encode())) }

// errorIdentifierPattern matches values such as context_length_exceeded, and no sentence or number.
var errorIdentifierPattern = regexp.MustCompile(`^[A-Za-z_.]{1,48}$`)

// sanitizeError omits the provider's message, which may repeat the key or the
// claim, because the caller logs the error. response may be nil.
func (e *endpoint) sanitizeError(ctx context.Context, response *http.Response, err error) error {
	if response != nil && response.StatusCode >= http.StatusBadRequest {
		details := []string{http.StatusText(response.StatusCode)}
		if body, ok := errors.AsType[*openai.Error](err); ok {
			for _, field := range []struct{ name, value string }{{"type", body.Type}, {"code", body.Code}, {"param", body.Param}} {
				containsKey := e.config.apiKey != "" && strings.Contains(field.value, e.config.apiKey)
				if errorIdentifierPattern.MatchString(field.value) && !containsKey {
					details = append(details, field.name+"="+field.value)
				}
			}
		}
		return fmt.Errorf("model endpoint returned HTTP %d %s", response.StatusCode, strings.Join(details, " "))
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
