package model

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/jsonbound"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// maxStreamBytes allows for an event of a few hundred bytes around each token.
const maxStreamBytes = 16 * maxResponseBytes

// defaultEventType is the type of a server-sent event without an "event" field.
const defaultEventType = "message"

// controlEventTypes are the only events besides chunks that are known to report no failure.
var controlEventTypes = []string{"ping", "heartbeat", "keepalive", "keep-alive", "keep_alive", "done", "end"}

// chunkMemberNames may occur in an event that only its usage identifies as a chunk. Any other member may describe a failure.
var chunkMemberNames = []string{"id", "object", "created", "model", "provider", "system_fingerprint", "service_tier", "obfuscation", "choices", "usage", "error"}

// ignoredFieldNames are the other fields of a server-sent event. A comment has no name.
var ignoredFieldNames = []string{"", "id", "retry"}

// newLineSplitter returns a bufio.SplitFunc for lines that end in CR, LF or CRLF.
func newLineSplitter() bufio.SplitFunc {
	isAfterCR := false
	return func(data []byte, _ bool) (int, []byte, error) {
		start := 0
		if isAfterCR && bytes.HasPrefix(data, []byte("\n")) {
			start = 1
		}
		length := bytes.IndexAny(data[start:], "\r\n")
		if length < 0 {
			return 0, nil, nil
		}
		end := start + length
		isAfterCR = data[end] == '\r'
		return end + 1, data[start:end], nil
	}
}

// readStream joins the chunks in a body of server-sent events. It returns io.ErrUnexpectedEOF unless
// a finish_reason follows the last text, because servers also send [DONE] after a failure.
func readStream(body io.Reader, checkModelName func(string) error) (*completion, error) {
	limited := &io.LimitedReader{R: body, N: maxStreamBytes}
	// The line breaks terminate the last event if the server has not.
	lines := bufio.NewScanner(io.MultiReader(textdecoding.NewReader(limited), strings.NewReader("\n\n")))
	lines.Buffer(nil, maxResponseBytes)
	lines.Split(newLineSplitter())
	joined := streamedCompletion{checkModelName: checkModelName}
	var data []byte
	eventType := ""
	for !joined.isDone && lines.Scan() && limited.N > 0 && len(data) <= maxResponseBytes {
		switch name, value, _ := bytes.Cut(lines.Bytes(), []byte(":")); {
		case string(name) == "data":
			data = append(append(data, value...), '\n')
		case string(name) == "event":
			eventType = strings.ToLower(string(bytes.TrimSpace(value)))
		case string(name) == "error": // llama.cpp has used this nonstandard field.
			return decodeFailure(value), nil
		case !slices.Contains(ignoredFieldNames, string(bytes.TrimSpace(name))): // Some servers write an error without a field.
			return decodeFailure(lines.Bytes()), nil
		case len(lines.Bytes()) > 0:
		case strings.Contains(eventType, "error"):
			return decodeFailure(data), nil
		default:
			if err := joined.addEvent(cmp.Or(eventType, defaultEventType), bytes.TrimSpace(data)); err != nil {
				return nil, err
			}
			data, eventType = data[:0], ""
		}
	}
	switch {
	case joined.completion.Error != nil:
		return &joined.completion, nil
	case limited.N == 0 || len(data) > maxResponseBytes || errors.Is(lines.Err(), bufio.ErrTooLong):
		return nil, ErrInvalidResponse
	case lines.Err() != nil && !joined.isDone || joined.finishReason == "":
		return nil, newTransportError(cmp.Or(lines.Err(), io.ErrUnexpectedEOF))
	}
	return joined.buildCompletion(), nil
}

// streamedCompletion accumulates the chunks of one completion.
type streamedCompletion struct {
	completion     completion
	finishReason   string
	checkModelName func(string) error
	// text has no escapes. pendingEscape follows it, and is the first half of a surrogate pair.
	text          []byte
	pendingEscape textBytes
	// textTemplate and reasoningTemplate are empty unless they are the latest decoded event.
	textTemplate, reasoningTemplate chunkTemplate
	refusal                         []byte
	isDone                          bool
}

func (s *streamedCompletion) addEvent(eventType string, data []byte) error {
	isControlEvent := slices.Contains(controlEventTypes, eventType)
	if isControlEvent || eventType == defaultEventType || eventType == "chunk" {
		s.isDone = string(data) == "[DONE]"
		if s.isDone || len(data) == 0 || string(data) == "{}" || isControlEvent && data[0] != '{' {
			return nil
		}
	}
	if text, isMatch := s.textTemplate.matchEvent(data); isMatch {
		return s.addDelta(text, "", "")
	}
	if _, isMatch := s.reasoningTemplate.matchEvent(data); isMatch {
		return nil
	}
	var chunk completion
	if jsonbound.Unmarshal(data, &chunk, jsontext.AllowInvalidUTF8(true)) != nil {
		return &EndpointError{Cause: ErrInvalidResponse, IsTransient: true}
	}
	if chunk.Error == nil && len(chunk.Choices) > 0 {
		chunk.Error = chunk.Choices[0].Error
	}
	if chunk.Error != nil {
		s.completion.Error, s.isDone = chunk.Error, true
		return nil
	}
	// An error object may have a zero usage too, so that identifies a chunk only after a finish_reason.
	hasUsage := chunk.hasTokenCounts() || chunk.Usage != nil && s.finishReason != ""
	isKnownEvent := isControlEvent || chunk.isChunkOrControlEvent() || hasUsage && hasOnlyChunkMembers(data)
	if chunk.Object == "error" || chunk.Type == "error" || !isKnownEvent {
		return &EndpointError{Cause: ErrUnknownEvent, IsTransient: true}
	}
	s.updateTemplates(&chunk, data)
	return s.addChunk(&chunk)
}

// updateTemplates takes data, which has decoded to chunk, as a template if a repetition would only add its text.
func (s *streamedCompletion) updateTemplates(chunk *completion, data []byte) {
	s.textTemplate, s.reasoningTemplate = chunkTemplate{}, chunkTemplate{}
	if len(chunk.Choices) != 1 || chunk.Choices[0].FinishReason != "" {
		return
	}
	delta := &chunk.Choices[0].Delta
	text, refusal := delta.joinParts()
	switch reasoning := cmp.Or(delta.ReasoningContent, delta.Reasoning); {
	case refusal != "":
	case len(text) == 0 && reasoning.start > 0:
		s.reasoningTemplate = chunkTemplate{bytes.Clone(data), reasoning, chunk.Obfuscation}
	case len(text) > 0 && delta.Content[0].span.start > 0:
		s.textTemplate = chunkTemplate{bytes.Clone(data), delta.Content[0].span, chunk.Obfuscation}
	}
}

func hasOnlyChunkMembers(data []byte) bool {
	var members map[string]jsontext.Value
	err := jsonbound.Unmarshal(data, &members, jsontext.AllowInvalidUTF8(true))
	for _, name := range chunkMemberNames {
		delete(members, name)
	}
	return err == nil && len(members) == 0
}

func (c *completion) hasTokenCounts() bool { return c.Usage != nil && *c.Usage != (usage{}) }

func (c *completion) isChunkOrControlEvent() bool {
	eventType, _ := c.Type.(string)
	return c.Choices != nil || c.Object == "chat.completion.chunk" || slices.Contains(controlEventTypes, eventType)
}

func (s *streamedCompletion) addChunk(chunk *completion) error {
	s.completion.SystemFingerprint = cmp.Or(s.completion.SystemFingerprint, chunk.SystemFingerprint)
	if chunk.hasTokenCounts() {
		s.completion.Usage = chunk.Usage
	}
	// A gateway may fall back to another model in the middle of a stream.
	if chunk.Model != "" && chunk.Model != s.completion.Model {
		if err := s.checkModelName(chunk.Model); err != nil {
			return err
		}
		s.completion.Model = chunk.Model
	}
	for _, next := range chunk.Choices {
		if next.Index > 0 {
			return &EndpointError{Cause: ErrMultipleChoices}
		}
		text, refusal := next.Delta.joinParts()
		if err := s.addDelta(text, refusal, next.FinishReason); err != nil {
			return err
		}
	}
	return nil
}

func (s *streamedCompletion) addDelta(text textBytes, refusal, finishReason string) error {
	s.appendText(text)
	s.refusal = append(s.refusal, refusal...)
	// An abnormal finish_reason is final. A normal one applies only to the text up to it.
	isReplaceable := s.finishReason == "" || slices.Contains(completeFinishReasons, strings.ToLower(s.finishReason))
	if isReplaceable && (len(text) > 0 || finishReason != "") {
		s.finishReason = finishReason
	}
	if max(len(s.text), len(s.refusal)) > claim.MaxReplyBytes {
		return claim.ErrReplyTooLarge
	}
	return nil
}

var highSurrogatePattern = regexp.MustCompile(`\\u[dD][89abAB]..$`)

func (s *streamedCompletion) appendText(escaped textBytes) {
	if len(s.pendingEscape) > 0 {
		escaped, s.pendingEscape = slices.Concat(s.pendingEscape, escaped), nil
	}
	text := escaped.decodeEscapes()
	if before, isReplaced := bytes.CutSuffix(text, []byte("\ufffd")); isReplaced && highSurrogatePattern.Match(escaped) {
		text, s.pendingEscape = before, bytes.Clone(highSurrogatePattern.Find(escaped))
	}
	// Bedrock puts these tags around every chunk of reasoning, which would multiply its size.
	const openingTag, closingTag = "<reasoning>", "</reasoning>"
	if bytes.HasPrefix(text, []byte(openingTag)) && bytes.HasSuffix(s.text, []byte(closingTag)) && bytes.HasPrefix(s.text, []byte(openingTag)) {
		s.text, text = s.text[:len(s.text)-len(closingTag)], text[len(openingTag):]
	}
	s.text = append(s.text, text...)
}

func (s *streamedCompletion) buildCompletion() *completion {
	quoted, _ := jsontext.AppendQuote(nil, s.text) // decodeEscapes returns valid UTF-8.
	joined := message{Content: contentParts{{Type: "text", Text: append(quoted[1:len(quoted)-1], s.pendingEscape...)}}, Refusal: string(s.refusal)}
	s.completion.Choices = []choice{{FinishReason: s.finishReason, Message: joined}}
	return &s.completion
}
