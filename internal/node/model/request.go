package model

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// chatRequest is the part of a request that the settings do not determine.
type chatRequest struct {
	instructions, userText string
	// replySchema is nil if the reply is free text.
	replySchema jsontext.Value
}

// requestFrame is the body of a request before and after the content of its userText.
type requestFrame struct {
	instructions   string
	replySchema    jsontext.Value
	prefix, suffix []byte
}

func (r chatRequest) getByteCount() int { return len(r.instructions) + len(r.userText) }

func (e *endpoint) buildRequest(ctx context.Context, chat chatRequest) (*http.Request, error) {
	body, err := e.encodeRequest(chat)
	if err != nil {
		return nil, err
	}
	address, _ := url.JoinPath(e.config.BaseURL, "chat/completions") // ParseSettings has checked the URL.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	query, header := url.Values{}, http.Header{"Content-Type": {"application/json"}, "Accept": {"application/json"}, "Cache-Control": {"no-cache, no-store"}}
	for name, value := range e.config.Query {
		query.Set(name, value)
	}
	for name, value := range e.config.Headers {
		header.Set(name, value)
	}
	if e.config.Stream {
		header.Add("Accept", "text/event-stream")
	}
	if e.config.APIKeyHeader != "" {
		header.Set(e.config.APIKeyHeader, e.config.apiKey)
	} else if e.config.apiKey != "" {
		header.Set("Authorization", "Bearer "+e.config.apiKey)
	}
	request.URL.RawQuery, request.Header = query.Encode(), header
	request.Host = cmp.Or(header.Get("Host"), request.Host) // net/http ignores that entry of Header.
	return request, nil
}

// encodeRequest encodes only userText if nothing else differs from the last request with a schema.
func (e *endpoint) encodeRequest(request chatRequest) ([]byte, error) {
	if request.replySchema == nil {
		return e.marshalRequest(request)
	}
	frame := e.lastFrame.Load()
	if frame == nil || frame.instructions != request.instructions || !bytes.Equal(frame.replySchema, request.replySchema) {
		marker := rand.Text()
		body, err := e.marshalRequest(chatRequest{instructions: request.instructions, userText: marker, replySchema: request.replySchema})
		if err != nil {
			return nil, err
		}
		frame = &requestFrame{instructions: request.instructions, replySchema: request.replySchema}
		frame.prefix, frame.suffix, _ = bytes.Cut(body, []byte(marker))
		e.lastFrame.Store(frame)
	}
	quoted := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(quoted)
	quoted.Reset()
	quoted.Grow(2 * len(request.userText))
	text, _ := jsontext.AppendQuote(quoted.AvailableBuffer(), request.userText) // An error only reports the replacement of invalid UTF-8.
	return slices.Concat(frame.prefix, text[1:len(text)-1], frame.suffix), nil
}

func (e *endpoint) marshalRequest(request chatRequest) ([]byte, error) {
	messages := []object{{"role": e.config.SystemRole, "content": request.instructions}, {"role": roleUser, "content": request.userText}}
	if e.config.SystemRole == roleUser {
		// Chat templates without a system role also refuse two consecutive user messages.
		messages = []object{{"role": roleUser, "content": request.instructions + "\n\n" + request.userText}}
	}
	body := object{"model": e.config.Model, "messages": messages}
	if e.config.Stream {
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
