package simserver

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// The functions of this file ignore the errors of writes, which fail only if the client has disconnected.

func writeCompletion(writer http.ResponseWriter, request *completionRequest, reply model.Reply) {
	body := object{"id": "chatcmpl-" + rand.Text(), "created": time.Now().Unix(), "model": request.Model, "system_fingerprint": model.SimulatorFingerprint}
	usage := object{"prompt_tokens": reply.PromptTokenCount, "completion_tokens": reply.CompletionTokenCount, "total_tokens": reply.PromptTokenCount + reply.CompletionTokenCount}
	if request.Stream {
		body["object"] = "chat.completion.chunk"
		writeStream(writer, body, reply.Text, usage)
		return
	}
	content := object{"role": "assistant", "content": string(reply.Text), "refusal": nil}
	body["object"], body["usage"] = "chat.completion", usage
	body["choices"] = []object{{"index": 0, "finish_reason": "stop", "logprobs": nil, "message": content}}
	writeJSON(writer, http.StatusOK, body)
}

// writeStream flushes one event for each token of text. Every event has the members of envelope.
func writeStream(writer http.ResponseWriter, envelope object, text []byte, usage object) {
	writer.Header().Set("Content-Type", "text/event-stream")
	encodedEnvelope, _ := json.Marshal(envelope) // Strings and integers always encode.
	encodedUsage, _ := json.Marshal(usage)
	controller := http.NewResponseController(writer)
	writeEvent := func(members string) {
		_, _ = fmt.Fprintf(writer, "data: %s,%s}\n\n", encodedEnvelope[:len(encodedEnvelope)-1], members)
		_ = controller.Flush()
	}
	for len(text) > 0 {
		length := min(len(text), simmodel.BytesPerToken)
		for length < len(text) && !utf8.RuneStart(text[length]) {
			length++
		}
		token, _ := jsontext.AppendQuote(nil, text[:length]) // The error only reports the replacement of invalid UTF-8.
		writeEvent(`"choices":[{"index":0,"delta":{"content":` + string(token) + `},"logprobs":null,"finish_reason":null}]`)
		text = text[length:]
	}
	writeEvent(`"choices":[{"index":0,"delta":{},"logprobs":null,"finish_reason":"stop"}]`)
	writeEvent(`"choices":[],"usage":` + string(encodedUsage))
	_, _ = fmt.Fprint(writer, "data: [DONE]\n\n")
}

func writeModelError(writer http.ResponseWriter, err error) {
	switch failure, isFailure := errors.AsType[*model.EndpointError](err); {
	case errors.Is(err, model.ErrPromptTruncated):
		writeError(writer, http.StatusBadRequest, "context_length_exceeded", "the prompt and the reply exceed context_tokens")
	case isFailure && failure.IsRateLimited:
		writer.Header().Set("Retry-After", fmt.Sprint(math.Ceil(failure.RetryAfter.Seconds())))
		writeError(writer, http.StatusTooManyRequests, "rate_limit_exceeded", err.Error())
	default:
		writeError(writer, http.StatusServiceUnavailable, "outage", err.Error())
	}
}

func writeError(writer http.ResponseWriter, status int, code, text string) {
	errorType := "invalid_request_error"
	if status >= http.StatusInternalServerError {
		errorType = "server_error"
	}
	writeJSON(writer, status, object{"error": object{"type": errorType, "code": code, "message": text, "param": nil}})
}

func writeJSON(writer http.ResponseWriter, status int, body object) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.MarshalWrite(writer, body, jsontext.AllowInvalidUTF8(true))
}
