package model

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/jsonbound"
)

// SimulatorFingerprint is the system_fingerprint of every reply of `quorate sim serve`.
const SimulatorFingerprint = "quorate-simulator"

const (
	// ollamaFingerprint is the system_fingerprint of Ollama, which omits finish_reason only if it aborted the
	// generation. Its token counts are then 0, and cannot reveal a truncated prompt.
	ollamaFingerprint = "fp_ollama"
	// maxResponseBytes leaves space for JSON escapes and for reasoning text beside the reply.
	maxResponseBytes = 16 * claim.MaxReplyBytes
	maxErrorBytes    = 1 << 20
	// A model under constrained decoding may finish its object and then emit whitespace until the
	// token limit. A reply that ends in minPaddingBytes of whitespace has lost nothing else.
	minPaddingBytes = 64
)

// The errors of a call whose HTTP request succeeded.
var (
	ErrRefused         = errors.New("model refused to answer")
	ErrEmptyResponse   = errors.New("model response has no content")
	ErrMultipleChoices = errors.New("model response has more than one choice")
	ErrIncomplete      = errors.New("model response has a finish_reason that does not mark a complete reply")
	ErrUnknownEvent    = errors.New("model stream has an event that is neither a chunk nor a keep-alive; if every call fails, try stream false in model.json")
	ErrInvalidResponse = fmt.Errorf("model response is not a JSON chat completion of at most %d bytes", maxResponseBytes)
	ErrSimulator       = errors.New("model endpoint is the simulator, but cluster.json does not mark the cluster as simulated")
)

// These values of finish_reason, in lower case, mark a complete reply, and one that a token limit, a filter or
// a tool call has ended. Any other is a failure of the server.
var (
	completeFinishReasons = []string{"stop", "end", "eos", "eos_token", "end_turn", "stop_sequence", "complete", "completed"}
	unusableFinishPattern = regexp.MustCompile(`length|max_\w*tokens|context|filter|refusal|safety|sensitive|recitation|prohibited|guardrail|tool_|function_call`)
)

// completion is the body of a response.
type completion struct {
	Error             any      `json:"error"`
	SystemFingerprint string   `json:"system_fingerprint"`
	Choices           []choice `json:"choices"`
	Usage             *usage   `json:"usage"`
	Model             string   `json:"model"`
	// Obfuscation is random padding, which OpenAI adds to every chunk.
	Obfuscation stringSpan `json:"obfuscation"`
	// Object and Type identify an event of a stream that has neither Choices nor Usage.
	Object any `json:"object"`
	Type   any `json:"type"`
}

type choice struct {
	Index        int     `json:"index"`
	Error        any     `json:"error"`
	FinishReason string  `json:"finish_reason"`
	Message      message `json:"message"`
	// Delta replaces Message in a chunk of a stream.
	Delta message `json:"delta"`
}

type message struct {
	Content contentParts `json:"content"`
	Refusal string       `json:"refusal"`
	// Servers send reasoning in one of these members. It is no part of the reply.
	Reasoning        stringSpan `json:"reasoning"`
	ReasoningContent stringSpan `json:"reasoning_content"`
}

// joinParts skips the parts that hold reasoning.
func (m *message) joinParts() (text textBytes, refusal string) {
	refusal = m.Refusal
	for _, part := range m.Content {
		switch part.Type {
		case "text", "output_text":
			if text == nil {
				text = part.Text
			} else {
				text = append(text, part.Text...)
			}
		case "refusal":
			refusal = part.Refusal
		}
	}
	return text, refusal
}

// usage has 32-bit counts, so that no sum of them overflows.
type usage struct {
	PromptTokens        int32 `json:"prompt_tokens"`
	CompletionTokens    int32 `json:"completion_tokens"`
	CacheReadTokens     int32 `json:"cache_read_input_tokens"`
	CacheCreationTokens int32 `json:"cache_creation_input_tokens"`
	// PromptDetails is present if the server follows the convention that PromptTokens includes cached tokens.
	PromptDetails *struct{} `json:"prompt_tokens_details"`
}

// countTokens includes the cached part of the prompt, which some proxies report separately. It accepts a nil receiver.
func (u *usage) countTokens() (promptCount, completionCount int) {
	if u == nil {
		return 0, 0
	}
	promptCount = int(max(0, u.PromptTokens))
	if cachedCount := int(max(0, u.CacheReadTokens)) + int(max(0, u.CacheCreationTokens)); u.PromptDetails == nil || cachedCount > promptCount {
		promptCount += cachedCount
	}
	return promptCount, int(max(0, u.CompletionTokens))
}

type contentPart struct {
	Type    string    `json:"type"`
	Text    textBytes `json:"text"`
	Refusal string    `json:"refusal"`
	// span is zero unless the whole content is this string.
	span stringSpan
}

// textBytes is the content of a JSON string with its escapes, because two chunks may divide a surrogate pair.
type textBytes []byte

// UnmarshalJSON implements json.Unmarshaler.
func (t *textBytes) UnmarshalJSON(value []byte) error {
	if value[0] != '"' {
		return json.Unmarshal(value, new(string))
	}
	*t = bytes.Clone(value[1 : len(value)-1])
	return nil
}

func (t *textBytes) decodeEscapes() []byte {
	if bytes.IndexByte(*t, '\\') < 0 && utf8.Valid(*t) {
		return *t
	}
	// The decoder has checked the syntax, so an error only reports the replacement of invalid UTF-8.
	text, _ := jsontext.AppendUnquote(nil, slices.Concat([]byte(`"`), []byte(*t), []byte(`"`)))
	return text
}

// contentParts is the content of a message, which is either a string or an array of parts.
type contentParts []contentPart

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (c *contentParts) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if decoder.PeekKind() == '"' {
		var text textBytes
		err := json.UnmarshalDecode(decoder, &text)
		*c = contentParts{{Type: "text", Text: text, span: locateLastString(decoder, len(text))}}
		return err
	}
	return json.UnmarshalDecode(decoder, (*[]contentPart)(c))
}

// bodyBuffers recycles the bodies of responses. No decoded value refers to one.
var bodyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// readCompletion decodes a body of JSON, or of server-sent events if config requests them. It ignores the
// Content-Type, which some proxies set wrongly.
func readCompletion(body io.Reader, config *configuration) (*completion, error) {
	limited := &io.LimitedReader{R: body, N: maxResponseBytes}
	decoder := jsontext.NewDecoder(limited)
	isJSON := decoder.PeekKind() == '{'
	consumed := bytes.NewReader(decoder.UnreadBuffer())
	if config.Stream && !isJSON {
		return readStream(io.MultiReader(consumed, body), config.checkModelName)
	}
	content := bodyBuffers.Get().(*bytes.Buffer)
	defer bodyBuffers.Put(content)
	content.Reset()
	if _, err := content.ReadFrom(io.MultiReader(consumed, limited)); err != nil {
		return nil, newTransportError(err)
	}
	if limited.N == 0 {
		return nil, ErrInvalidResponse
	}
	var decoded completion
	if jsonbound.Unmarshal(content.Bytes(), &decoded, jsontext.AllowInvalidUTF8(true)) != nil && decoded.Error == nil {
		return nil, &EndpointError{Cause: ErrInvalidResponse, IsTransient: true}
	}
	return &decoded, nil
}

// decodeResponse returns a completion with at least one choice. A proxy that has sent the status 200 to
// keep the connection open reports a later failure in the body, or sends no body.
func (e *endpoint) decodeResponse(request chatRequest, response *http.Response) (*completion, error) {
	if response.StatusCode >= http.StatusMultipleChoices {
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status suffices without a body.
		return nil, e.newStatusError(request, response, decodeFailure(body).Error)
	}
	decoded, err := readCompletion(response.Body, e.config)
	switch {
	case err == nil && decoded.Error != nil:
		return nil, e.newStatusError(request, response, decoded.Error)
	case err != nil:
		return nil, err
	case len(decoded.Choices) == 0:
		return nil, &EndpointError{Cause: ErrEmptyResponse, IsTransient: true}
	case decoded.Choices[0].Error != nil:
		return nil, e.newStatusError(request, response, decoded.Choices[0].Error)
	}
	if reason := strings.ToLower(decoded.Choices[0].FinishReason); reason != "" && !slices.Contains(completeFinishReasons, reason) && !unusableFinishPattern.MatchString(reason) {
		return nil, &EndpointError{Cause: fmt.Errorf("%w: %.32q", ErrIncomplete, reason), IsTransient: true}
	}
	return decoded, e.config.checkModelName(decoded.Model)
}

// decodeFailure returns a failed completion, whatever data holds.
func decodeFailure(data []byte) *completion {
	var details any
	_ = jsonbound.Unmarshal(data, &details, jsontext.AllowInvalidUTF8(true)) // The details are optional.
	return &completion{Error: []any{details}}
}

// extractText returns the text of the only choice. isConstrained is true if the request had a response_format.
func (c *completion) extractText(allowSimulator, isConstrained bool) ([]byte, error) {
	choice := &c.Choices[0]
	escapedText, refusal := choice.Message.joinParts()
	text := escapedText.decodeEscapes()
	finishReason := strings.ToLower(choice.FinishReason)
	paddingBytes := len(text) - len(bytes.TrimRightFunc(text, unicode.IsSpace))
	// Under a response_format, the end of the object is the end of the answer, and the parser requires it.
	isSelfDelimiting := isConstrained && bytes.HasPrefix(bytes.TrimSpace(text), []byte("{"))
	isComplete := slices.Contains(completeFinishReasons, finishReason) ||
		isSelfDelimiting && (finishReason == "" && c.SystemFingerprint != ollamaFingerprint || finishReason == "length" && paddingBytes >= minPaddingBytes)
	switch {
	case c.SystemFingerprint == SimulatorFingerprint && !allowSimulator:
		return nil, &EndpointError{Cause: ErrSimulator}
	case len(c.Choices) > 1:
		return nil, &EndpointError{Cause: ErrMultipleChoices}
	case max(len(text), len(refusal)) > claim.MaxReplyBytes:
		return nil, claim.ErrReplyTooLarge
	case refusal != "":
		return []byte(refusal), ErrRefused
	case !isComplete && finishReason == "":
		return text, &EndpointError{Cause: fmt.Errorf("%w: none", ErrIncomplete), IsTransient: true}
	case !isComplete && finishReason == "length":
		return text, fmt.Errorf(`%w: "length" (the reply limit and the context must hold the reasoning and the reply)`, ErrIncomplete)
	case !isComplete:
		return text, fmt.Errorf("%w: %.16q", ErrIncomplete, choice.FinishReason)
	case paddingBytes == len(text):
		return nil, &EndpointError{Cause: ErrEmptyResponse, IsTransient: true}
	}
	return text, nil
}
