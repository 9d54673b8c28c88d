package model

import (
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// chatRequest is the part of a request that the settings do not determine.
type chatRequest struct {
	instructions, userText string
	// replySchema is nil if the reply is free text.
	replySchema jsontext.Value
	isStreamed  bool
	// maxReplyTokens, unless it is 0, replaces the limit of the settings.
	maxReplyTokens int
	// recordProbe is Call.RecordContextProbe.
	recordProbe func(Reply, time.Duration)
}

func (r chatRequest) getByteCount() int { return len(r.instructions) + len(r.userText) }

// getScriptClass returns an index below scriptClassCount that grows with the share of non-ASCII bytes.
func (r chatRequest) getScriptClass() int {
	nonASCIIByteCount := 0
	for _, text := range []string{r.instructions, r.userText} {
		for index := range len(text) {
			nonASCIIByteCount += int(text[index] / utf8.RuneSelf)
		}
	}
	return scriptClassCount * nonASCIIByteCount / (r.getByteCount() + 1)
}

// omissionMarker replaces the text that sliceMessages removes. Servers refuse a blank message, and in
// the format json_object a prompt without the word JSON.
const omissionMarker = "(JSON omitted)"

// sliceMessages returns r with only the text in kept.
func (r chatRequest) sliceMessages(kept byteRange) chatRequest {
	sliceText := func(text string, offset int) string {
		start, end := min(max(kept.start-offset, 0), len(text)), min(max(kept.end-offset, 0), len(text))
		slice := strings.ToValidUTF8(text[start:end], "")
		if start > 0 {
			slice = omissionMarker + slice
		}
		if end < len(text) {
			slice += omissionMarker
		}
		return slice
	}
	r.instructions, r.userText = sliceText(r.instructions, 0), sliceText(r.userText, len(r.instructions))
	return r
}

func (e *endpoint) encodeRequest(request chatRequest) ([]byte, error) {
	messages := []object{{"role": e.config.SystemRole, "content": request.instructions}, {"role": roleUser, "content": request.userText}}
	if e.config.SystemRole == roleUser {
		// Chat templates without a system role also refuse two consecutive user messages.
		messages = []object{{"role": roleUser, "content": request.instructions + "\n\n" + request.userText}}
	}
	body := object{"model": e.config.Model, "messages": messages}
	if request.isStreamed {
		body["stream"], body["stream_options"] = true, object{"include_usage": true}
	}
	for name, value := range e.config.ExtraBody {
		body[name] = value
	}
	if e.config.ExtraBody["stream_options"].Kind() == 'n' {
		delete(body, "stream_options")
	}
	if e.config.Temperature != nil {
		body["temperature"] = *e.config.Temperature
	}
	if e.config.MaxCompletionTokens > 0 {
		body["max_completion_tokens"] = e.config.MaxCompletionTokens
	}
	if request.maxReplyTokens > 0 && body["max_tokens"] != nil {
		body["max_tokens"] = request.maxReplyTokens
	}
	// vLLM ignores max_tokens if the request also has max_completion_tokens.
	if request.maxReplyTokens > 0 && (body["max_tokens"] == nil || e.config.MaxCompletionTokens > 0) {
		body["max_completion_tokens"] = request.maxReplyTokens
	}
	switch format := e.config.ResponseFormat; {
	case request.replySchema == nil:
	case format == formatStrictSchema || format == formatSchema:
		schema := object{"name": "claim_decision", "schema": request.replySchema}
		if format == formatStrictSchema {
			schema["strict"] = true
		}
		body["response_format"] = object{"type": "json_schema", "json_schema": schema}
	case format == formatObject:
		body["response_format"] = object{"type": "json_object"}
	}
	return json.Marshal(body, json.Deterministic(true), jsontext.AllowInvalidUTF8(true))
}
