package model

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/internal/node/spool"
	"github.com/lorvane/quorate/internal/protocol/jsonbound"
)

// maxStreamBytes allows for an event of a few hundred bytes around each token.
const maxStreamBytes = 16 * maxResponseBytes

// controlEventTypes are the only events besides chunks that are known to report no failure.
var controlEventTypes = []string{"ping", "heartbeat", "keepalive", "keep-alive", "keep_alive", "done", "end"}

// chunkMemberNames may occur in an event that only its usage identifies as a chunk. Any other member may describe a failure.
var chunkMemberNames = []string{"id", "object", "created", "model", "provider", "system_fingerprint", "service_tier", "obfuscation", "choices", "usage", "error"}

// eventReader adds server-sent events to a completion.
type eventReader struct {
	*completion
	// eventType and data are those of the unfinished event.
	eventType string
	data      []byte
	template  chunkTemplate
	// earlierText takes the text of the completion after each line.
	earlierText *spool.Buffer
}

// readStream appends the open JSON string of the reply to text. It returns io.ErrUnexpectedEOF unless a finish_reason follows the
// last text, because servers also send [DONE] after a failure.
func (c *completion) readStream(body io.Reader, text *spool.Buffer) (err error) {
	limited, reader := &io.LimitedReader{R: body, N: maxStreamBytes}, eventReader{completion: c, earlierText: text}
	// The line breaks terminate the last event if the server has not.
	lines := bufio.NewScanner(io.MultiReader(limited, strings.NewReader("\n\n")))
	lines.Buffer(nil, maxResponseBytes)
	for err == nil && lines.Scan() && limited.N > 0 {
		// A line may also end in CR alone, which the scanner does not recognize.
		for line := range bytes.SplitSeq(lines.Bytes(), []byte("\r")) {
			if err == nil {
				err = reader.addLine(line)
			}
		}
		text.Append(c.text)
		c.text = c.text[:0]
	}
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case limited.N == 0 || errors.Is(lines.Err(), bufio.ErrTooLong):
		return ErrInvalidResponse
	case err == nil && lines.Err() != nil || c.finishReason == "":
		c.hasBegun = c.hasBegun || len(reader.data) > 0
		return newTransportError(cmp.Or(lines.Err(), io.ErrUnexpectedEOF))
	}
	return nil
}

// addLine returns io.EOF at the event [DONE].
func (r *eventReader) addLine(line []byte) error {
	switch name, value, _ := bytes.Cut(line, []byte(":")); {
	case max(len(r.data), r.earlierText.GetSize()+len(r.text), len(r.refusal)) > maxResponseBytes:
		return ErrInvalidResponse
	case string(name) == "data":
		r.data = append(append(r.data, value...), '\n')
	case string(name) == "event":
		r.eventType = strings.ToLower(string(bytes.TrimSpace(value)))
	case string(name) == "error": // llama.cpp has used this nonstandard field.
		return errorBody(value)
	case !slices.Contains([]string{"", "id", "retry"}, string(bytes.TrimSpace(name))): // Some servers write an error without a field.
		return errorBody(line)
	case len(line) == 0:
		eventType, data := r.eventType, bytes.TrimSpace(r.data)
		r.eventType, r.data = "", r.data[:0]
		return r.addEvent(eventType, data)
	}
	return nil
}

func (r *eventReader) addEvent(eventType string, data []byte) error {
	isControlEvent := slices.Contains(controlEventTypes, eventType)
	switch isKnownType := isControlEvent || slices.Contains([]string{"", "message", "chunk"}, eventType); {
	case strings.Contains(eventType, "error"):
		return errorBody(data)
	case isKnownType && string(data) == "[DONE]":
		return io.EOF
	case isKnownType && (len(data) == 0 || string(data) == "{}" || isControlEvent && data[0] != '{'):
		return nil
	}
	if content, isMatch := r.template.matchEvent(data); isMatch {
		return r.addMessage(&message{Content: borrowedValue{content}}, "")
	}
	decoded, err := r.addChunk(data, true)
	if err != nil {
		return err
	}
	// An error object may have a zero usage too, so that identifies a chunk only after a finish_reason.
	hasUsage := decoded.Usage != nil && (*decoded.Usage != usage{} || r.finishReason != "")
	isKnownEvent := isControlEvent || decoded.Choices != nil || decoded.Object == "chat.completion.chunk" || slices.Contains(controlEventTypes, decoded.Type)
	if decoded.Object == "error" || decoded.Type == "error" || !isKnownEvent && (!hasUsage || !hasOnlyChunkMembers(data)) {
		return newTransientError(ErrUnknownEvent)
	}
	r.template = newChunkTemplate(data, &decoded)
	return nil
}

func hasOnlyChunkMembers(data []byte) bool {
	var members map[string]jsontext.Value
	err := jsonbound.Unmarshal(data, &members, jsontext.AllowInvalidUTF8(true))
	for _, name := range chunkMemberNames {
		delete(members, name)
	}
	return err == nil && len(members) == 0
}
