package model

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/spool"
	"github.com/lorvane/quorate/internal/protocol/jsonbound"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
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
	ErrNoGeneration    = errors.New("model response has no answer and reports no generated token")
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

// chunk is one event of a stream, or the whole body of any other response.
type chunk struct {
	Error             jsontext.Value `json:"error"`
	Model             string         `json:"model"`
	SystemFingerprint string         `json:"system_fingerprint"`
	Usage             *usage         `json:"usage"`
	Choices           []struct {
		Index        int            `json:"index"`
		Error        jsontext.Value `json:"error"`
		FinishReason string         `json:"finish_reason"`
		Message      message        `json:"message"`
		Delta        message        `json:"delta"`
	} `json:"choices"`
	// Obfuscation is random padding, which OpenAI adds to every event.
	Obfuscation jsontext.Value `json:"obfuscation"`
	// Object and Type identify an event that has neither Choices nor Usage.
	Object string `json:"object"`
	Type   string `json:"type"`
}

type message struct {
	// Content is a string, or an array of parts that have the members below.
	Content borrowedValue  `json:"content"`
	Type    string         `json:"type"`
	Text    jsontext.Value `json:"text"`
	Refusal string         `json:"refusal"`
	// Servers send reasoning in one of these members. It is no part of the reply.
	Reasoning        jsontext.Value `json:"reasoning"`
	ReasoningContent jsontext.Value `json:"reasoning_content"`
}

func (m *message) hasOutput() bool {
	isNonEmpty := func(value jsontext.Value) bool { return isPresent(value) && len(value) > len(`""`) }
	return isNonEmpty(m.Content.Value) || isNonEmpty(m.Reasoning) || isNonEmpty(m.ReasoningContent) || m.Refusal != ""
}

// borrowedValue is raw JSON that refers to the decoded document, and is valid only as long as that.
type borrowedValue struct{ jsontext.Value }

func (v *borrowedValue) UnmarshalJSON(value []byte) error {
	v.Value = value
	return nil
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

// countTokens includes the cached part of the prompt, which some proxies report separately.
func (u usage) countTokens() (promptCount, completionCount int) {
	promptCount = int(max(0, u.PromptTokens))
	if cachedCount := int(max(0, u.CacheReadTokens)) + int(max(0, u.CacheCreationTokens)); u.PromptDetails == nil || cachedCount > promptCount {
		promptCount += cachedCount
	}
	return promptCount, int(max(0, u.CompletionTokens))
}

// completion joins the chunks of one response.
type completion struct {
	config                           *configuration
	model, fingerprint, finishReason string
	usage                            usage
	// hasBegun is true once any part of a choice has arrived, which may be only reasoning.
	hasBegun, hasUsage bool
	// text is an open JSON string until the last chunk, because two chunks may divide a surrogate pair.
	text, refusal []byte
}

// buffers recycles the bodies of responses, and escaped texts. No request or completion that is returned refers to one.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// readCompletion leaves a reservation in buffer. It returns an errorBody if the server reports a failure. A proxy that has sent the status 200 to keep the
// connection open does so in the body, or sends none. The Content-Type is ignored, because some proxies set it wrongly.
func readCompletion(response *http.Response, config *configuration, buffer *spool.Buffer) (c *completion, err error) {
	if response.StatusCode >= http.StatusMultipleChoices {
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status suffices without a body.
		return nil, errorBody(body)
	}
	growStack()
	c, decoder := &completion{config: config}, jsontext.NewDecoder(io.LimitReader(response.Body, maxResponseBytes))
	isStream := config.Stream && decoder.PeekKind() != '{'
	if body := io.MultiReader(bytes.NewReader(decoder.UnreadBuffer()), response.Body); isStream {
		// The reader that removes a byte-order mark takes 8 KiB.
		if start := decoder.UnreadBuffer(); len(start) > 0 && start[0] >= utf8.RuneSelf {
			body = textdecoding.NewReader(body)
		}
		err = c.readStream(body, buffer)
	} else {
		_, err = buffer.ReadFrom(io.LimitReader(body, maxResponseBytes))
	}
	// Only a call that no longer waits for the network takes an element of buffers, which may be large.
	escapedText := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(escapedText)
	escapedText.Reset()
	if c.text = append(escapedText.AvailableBuffer(), '"'); !isStream {
		err = c.addDocument(buffer, err)
	} else if text, loadError := buffer.Load(c.text); loadError != nil {
		return nil, newPartialReplyError(loadError)
	} else {
		c.text = text
	}
	*escapedText = *bytes.NewBuffer(append(c.text, '"'))
	c.text = unquoteText(escapedText.Bytes())
	// Bedrock puts these tags around every chunk of reasoning, which would multiply its size.
	if bytes.HasPrefix(c.text, []byte("<reasoning>")) {
		c.text = bytes.ReplaceAll(c.text, []byte("</reasoning><reasoning>"), nil)
	}
	if max(len(c.text), len(c.refusal)) > claim.MaxReplyBytes {
		return nil, claim.ErrReplyTooLarge
	} else if err == nil && c.finishReason != "" && !slices.Contains(completeFinishReasons, c.finishReason) && !unusableFinishPattern.MatchString(c.finishReason) {
		return nil, newPartialReplyError(fmt.Errorf("%w: %.32q", ErrIncomplete, c.finishReason))
	}
	return c, err
}

// growStack extends the stack of a call's goroutine to what the JSON decoder and the checker need. The runtime would
// otherwise copy it deep inside them, and the cost of a copy grows with the number of frames.
//
//go:noinline
func growStack() {
	var frame [8 << 10]byte
	runtime.KeepAlive(&frame)
}

// unquoteText decodes a JSON string whose syntax has been checked, and may overwrite it. It copies the text between
// two short escapes at once, and leaves the rest from the first \u to jsontext, which reads byte by byte.
func unquoteText(quoted []byte) []byte {
	text := make([]byte, 0, len(quoted))
	for isValidUTF8 := utf8.Valid(quoted); isValidUTF8; {
		index := bytes.IndexByte(quoted, '\\')
		if index < 0 {
			return append(text, quoted[1:len(quoted)-1]...)
		}
		escapeIndex := strings.IndexByte(`"\/bfnrt`, quoted[index+1])
		if escapeIndex < 0 {
			break
		}
		text = append(append(text, quoted[1:index]...), "\"\\/\b\f\n\r\t"[escapeIndex])
		quoted = quoted[index+1:]
		quoted[0] = '"'
	}
	text, _ = jsontext.AppendUnquote(text, quoted) // An error only reports the replacement of invalid UTF-8.
	return text
}

// addDocument takes the part of a body that has arrived before readError.
func (c *completion) addDocument(body *spool.Buffer, readError error) error {
	recycled := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(recycled)
	recycled.Reset()
	content, err := body.Load(recycled.AvailableBuffer())
	switch *recycled = *bytes.NewBuffer(content); {
	case err != nil:
		return newPartialReplyError(err)
	case readError != nil && len(bytes.TrimSpace(content)) > 0:
		return newPartialReplyError(newTransportError(readError))
	case readError != nil:
		return newTransportError(readError)
	case len(content) == maxResponseBytes:
		return ErrInvalidResponse
	}
	decoded, err := c.addChunk(content, false)
	if err == nil && len(decoded.Choices) == 0 {
		return newTransientError(ErrEmptyResponse)
	}
	return err
}

func isPresent(value jsontext.Value) bool { return len(value) > 0 && value.Kind() != 'n' }

func (c *completion) addChunk(data []byte, isEvent bool) (decoded chunk, err error) {
	switch err = jsonbound.Unmarshal(data, &decoded, jsontext.AllowInvalidUTF8(true)); {
	case isPresent(decoded.Error):
		return decoded, c.addError(&decoded, decoded.Error)
	case err != nil:
		return decoded, &EndpointError{Cause: ErrInvalidResponse, IsTransient: true, HasPartialReply: bytes.HasPrefix(bytes.TrimSpace(data), []byte("{"))}
	case decoded.Model != "" && decoded.Model != c.model: // A gateway may fall back to another model in the middle of a stream.
		c.model, err = decoded.Model, c.config.checkModelName(decoded.Model)
	}
	if c.fingerprint = cmp.Or(c.fingerprint, decoded.SystemFingerprint); decoded.Usage != nil {
		c.usage, c.hasUsage = cmp.Or(*decoded.Usage, c.usage), true
	}
	switch {
	case err != nil || len(decoded.Choices) == 0:
		return decoded, err
	case isPresent(decoded.Choices[0].Error):
		return decoded, c.addError(&decoded, decoded.Choices[0].Error)
	case len(decoded.Choices) > 1 || decoded.Choices[0].Index > 0:
		return decoded, &EndpointError{Cause: ErrMultipleChoices}
	case isEvent:
		return decoded, c.addMessage(&decoded.Choices[0].Delta, decoded.Choices[0].FinishReason)
	}
	return decoded, c.addMessage(&decoded.Choices[0].Message, decoded.Choices[0].FinishReason)
}

// addError returns the errorBody of reported, a member of decoded, which may also hold the part of the reply before the error.
func (c *completion) addError(decoded *chunk, reported jsontext.Value) error {
	c.hasBegun = c.hasBegun || len(decoded.Choices) > 0 && (decoded.Choices[0].Message.hasOutput() || decoded.Choices[0].Delta.hasOutput())
	return errorBody(reported)
}

func (c *completion) addMessage(added *message, finishReason string) error {
	textBytes := len(c.text)
	c.hasBegun = true
	if c.refusal = append(c.refusal, added.Refusal...); !c.addContent(added.Content.Value) {
		return newTransientError(ErrInvalidResponse)
	}
	// An abnormal finish_reason is final. A normal one applies only to the text up to it.
	if (len(c.text) > textBytes || finishReason != "") && (c.finishReason == "" || slices.Contains(completeFinishReasons, c.finishReason)) {
		c.finishReason = strings.ToLower(finishReason)
	}
	return nil
}

// addContent takes a string, or an array of parts of which it skips those with reasoning.
func (c *completion) addContent(content jsontext.Value) (isValid bool) {
	if content.Kind() == '"' {
		c.text = append(c.text, content[1:len(content)-1]...)
		return true
	} else if content.Kind() != '[' {
		return !isPresent(content)
	}
	var parts []message
	isValid = jsonbound.Unmarshal(content, &parts, jsontext.AllowInvalidUTF8(true)) == nil
	for _, part := range parts {
		if c.refusal = append(c.refusal, part.Refusal...); part.Type == "text" || part.Type == "output_text" {
			isValid = isValid && part.Text.Kind() != '[' && c.addContent(part.Text)
		}
	}
	return isValid
}

// extractText returns the reply, or the refusal or partial text beside an error.
func (c *completion) extractText(allowSimulator bool) ([]byte, error) {
	paddingBytes := len(c.text) - len(bytes.TrimRightFunc(c.text, unicode.IsSpace))
	// Under a response_format, the end of the object is the end of the answer, and the parser requires it.
	isSelfDelimiting := c.config.ResponseFormat != formatNone && bytes.HasPrefix(bytes.TrimSpace(c.text), []byte("{"))
	isComplete := slices.Contains(completeFinishReasons, c.finishReason) ||
		isSelfDelimiting && (c.finishReason == "" && c.fingerprint != ollamaFingerprint || c.finishReason == "length" && paddingBytes >= minPaddingBytes)
	switch {
	case c.fingerprint == SimulatorFingerprint && !allowSimulator:
		return nil, &EndpointError{Cause: ErrSimulator}
	case len(c.refusal) > 0:
		return c.refusal, ErrRefused
	case !isComplete && c.finishReason == "":
		return c.text, newPartialReplyError(fmt.Errorf("%w: none", ErrIncomplete))
	case !isComplete && c.finishReason == "length":
		return c.text, fmt.Errorf(`%w: "length" (the reply limit and the context must hold the reasoning and the reply)`, ErrIncomplete)
	case !isComplete:
		return c.text, fmt.Errorf("%w: %.16q", ErrIncomplete, c.finishReason)
	case c.hasUsage && c.usage.CompletionTokens == 0 && !bytes.Contains(c.text, []byte("{")):
		return nil, newTransientError(ErrNoGeneration)
	case paddingBytes == len(c.text):
		return nil, newPartialReplyError(ErrEmptyResponse)
	}
	return c.text, nil
}
