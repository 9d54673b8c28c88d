package model

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/spool"
)

// chatRequest is the part of a request that the settings do not determine.
type chatRequest struct {
	instructions, userText string
	// replySchema is nil if the reply is free text.
	replySchema jsontext.Value
	// subject, unless it is nil, replaces userText together with nonce. Its quotation can have six times its size, so no call keeps that.
	subject *claim.Claim
	nonce   uint32
}

// maxUnspooledBytes is the largest body that stays in memory until the end of a call without a stream. net/http sends it with its header.
const maxUnspooledBytes = 16 << 10

func (r chatRequest) getUserText() string {
	if r.subject == nil {
		return r.userText
	}
	return insertNonce(quoteClaim(r.subject), r.nonce)
}

// requestFrame is the body of a request before and after the content of its userText.
type requestFrame struct {
	instructions   string
	replySchema    jsontext.Value
	prefix, suffix []byte
}

func (r chatRequest) getByteCount() int { return len(r.instructions) + len(r.getUserText()) }

// openBody returns the encoding of chat. Unless it is unspooled, it leaves pool while it is read.
func (e *endpoint) openBody(pool *spool.Pool, chat chatRequest) (_ io.ReadCloser, byteCount int64, err error) {
	// An escape in the quotation has 7 bytes in the body.
	const maxExpansion = 7
	buffer := pool.NewBuffer()
	if chat.subject != nil {
		buffer.Reserve(maxExpansion * len(chat.subject.Narrative))
	}
	body, err := e.encodeRequest(chat)
	if err != nil || len(body) <= maxUnspooledBytes && !e.config.Stream {
		return io.NopCloser(bytes.NewReader(body)), int64(len(body)), cmp.Or(err, buffer.Close())
	}
	buffer.Store(body)
	return buffer, int64(len(body)), nil
}

func (e *endpoint) buildRequest(ctx context.Context, pool *spool.Pool, chat chatRequest) (*http.Request, error) {
	address, _ := url.JoinPath(e.config.BaseURL, "chat/completions") // ParseSettings has checked the URL.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, nil)
	if err != nil {
		return nil, err
	}
	if request.Body, request.ContentLength, err = e.openBody(pool, chat); err != nil {
		return nil, err
	}
	request.GetBody = func() (io.ReadCloser, error) {
		body, _, err := e.openBody(pool, chat)
		return body, err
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
	request.userText = request.getUserText()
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
