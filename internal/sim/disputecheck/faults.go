package main

import (
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

type object = map[string]any

// exchange is one request to a mock model. text is the reply that the model has sampled.
type exchange struct {
	writer   http.ResponseWriter
	request  *http.Request
	isStream bool
	text     string
}

// fault is one way in which an endpoint fails a request.
type fault struct {
	name string
	// isBeforeSample is true if the request never reaches the model, and isHarmless if the whole reply arrives.
	isBeforeSample, isHarmless bool
	respond                    func(*exchange)
}

// slowReplyDelay is above the default expiry, and below the default timeout of a request.
const slowReplyDelay = 22 * time.Second

var faults = []*fault{
	{name: "cut connection", respond: func(e *exchange) {
		body := e.encodeReply(e.text, "stop")
		e.writeBody(http.StatusOK, body[:len(body)/3])
		_ = http.NewResponseController(e.writer).Flush()
		panic(http.ErrAbortHandler)
	}},
	{name: "cut without finish_reason", respond: func(e *exchange) { e.writeReply(e.text[:len(e.text)/2], nil) }},
	{name: "cut with stop", respond: func(e *exchange) { e.writeReply(e.text[:len(e.text)/2], "stop") }},
	{name: "cut at the reply limit", respond: func(e *exchange) { e.writeReply(e.text[:len(e.text)/2], "length") }},
	{name: "garbled", respond: func(e *exchange) { e.writeReply("\x01"+e.text[1:], "stop") }},
	{name: "error text", respond: func(e *exchange) { e.writeReply("The upstream server is unreachable.", "stop") }},
	{name: "empty", respond: func(e *exchange) { e.writeReply("", "stop") }},
	{name: "filtered reply", respond: func(e *exchange) { e.writeReply("", "content_filter") }},
	{name: "filter error", respond: func(e *exchange) { e.writeError(http.StatusBadRequest, "content_filter") }},
	{name: "refusal", respond: func(e *exchange) { e.writeReply("I cannot assess this claim.", "stop") }},
	{name: "hang", respond: func(e *exchange) { <-e.request.Context().Done() }},
	{name: "proxy timeout", respond: func(e *exchange) {
		delay.Sleep(e.request.Context(), 10*time.Second)
		e.writeError(http.StatusGatewayTimeout, "timeout")
	}},
	{name: "slow", isHarmless: true, respond: func(e *exchange) {
		delay.Sleep(e.request.Context(), slowReplyDelay)
		e.writeReply(e.text, "stop")
	}},
	{name: "400", isBeforeSample: true, respond: func(e *exchange) { e.writeError(http.StatusBadRequest, "invalid_request") }},
	{name: "403", isBeforeSample: true, respond: func(e *exchange) { e.writeError(http.StatusForbidden, "forbidden") }},
	{name: "429", isBeforeSample: true, respond: func(e *exchange) { e.writeError(http.StatusTooManyRequests, "rate_limit") }},
	outageFault,
}

var outageFault = &fault{name: "503", isBeforeSample: true, respond: func(e *exchange) { e.writeError(http.StatusServiceUnavailable, "unavailable") }}

func (e *exchange) encodeReply(text string, finishReason any) []byte {
	member := "message"
	if e.isStream {
		member = "delta"
	}
	body, _ := json.Marshal(object{ // Strings and integers always encode.
		"choices": []object{{"index": 0, member: object{"content": text}, "finish_reason": finishReason}},
		"usage":   object{"prompt_tokens": 900, "completion_tokens": 1 + len(text)/4},
	}, json.Deterministic(true))
	if e.isStream {
		return fmt.Appendf(nil, "data: %s\n\ndata: [DONE]\n\n", body)
	}
	return body
}

func (e *exchange) writeReply(text string, finishReason any) {
	e.writeBody(http.StatusOK, e.encodeReply(text, finishReason))
}

func (e *exchange) writeError(status int, code string) {
	e.writeBody(status, fmt.Appendf(nil, `{"error":{"code":%q}}`, code))
}

func (e *exchange) writeBody(status int, body []byte) {
	e.writer.WriteHeader(status)
	_, _ = e.writer.Write(body) // The node may have closed the connection.
}
