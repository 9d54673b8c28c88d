package simserver

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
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

// blockBytes is the size of the argument of isPlainBlock.
const blockBytes = 8

// The functions of this file ignore the errors of writes, which fail only if the client has disconnected.

func writeCompletion(writer http.ResponseWriter, request *completionRequest, reply model.Reply) {
	// request.Model is the name of a served model, which needs no escape.
	envelope := fmt.Sprintf(`"id":"chatcmpl-%s","created":%d,"model":"%s","system_fingerprint":"%s"`, rand.Text(), time.Now().Unix(), request.Model, model.SimulatorFingerprint)
	usage := fmt.Sprintf(`"usage":{"prompt_tokens":%d,"completion_tokens":%d,"total_tokens":%d}`,
		reply.PromptTokenCount, reply.CompletionTokenCount, reply.PromptTokenCount+reply.CompletionTokenCount)
	if request.Stream {
		writeStream(writer, envelope, reply.Text, usage)
		return
	}
	body := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(body)
	body.Reset()
	fmt.Fprintf(body, `{%s,"object":"chat.completion",%s,"choices":[{"index":0,"finish_reason":"stop","logprobs":null,"message":{"role":"assistant","refusal":null,"content":`, envelope, usage)
	writeQuoted(body, reply.Text)
	body.WriteString("}}]}")
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(body.Bytes())
}

// writeQuoted writes text as a JSON string. jsontext reads byte by byte, so it gets only the blocks that may need an escape.
func writeQuoted(body *bytes.Buffer, text []byte) {
	body.WriteByte('"')
	for len(text) > 0 {
		plainBytes := 0
		for plainBytes+blockBytes <= len(text) && isPlainBlock(binary.LittleEndian.Uint64(text[plainBytes:])) {
			plainBytes += blockBytes
		}
		body.Write(text[:plainBytes])
		var block []byte
		block, text = cutCharacters(text[plainBytes:], blockBytes)
		quoted, _ := jsontext.AppendQuote(body.AvailableBuffer(), block) // The error only reports the replacement of invalid UTF-8.
		body.Write(quoted[1 : len(quoted)-1])
	}
	body.WriteByte('"')
}

// isPlainBlock is true only if all bytes of block are ASCII, and none is a control character, a quotation mark or a backslash.
func isPlainBlock(block uint64) bool {
	const ones = 0x0101010101010101
	return (block|(block-' '*ones)|((block^'"'*ones)-ones)|((block^'\\'*ones)-ones))&(0x80*ones) == 0
}

// cutCharacters divides text at the first start of a character from byteCount on.
func cutCharacters(text []byte, byteCount int) (before, after []byte) {
	length := min(len(text), byteCount)
	for length < len(text) && !utf8.RuneStart(text[length]) {
		length++
	}
	return text[:length], text[length:]
}

// writeStream flushes one event for each token of text. envelope and usage are encoded members, and every event has the former.
func writeStream(writer http.ResponseWriter, envelope string, text []byte, usage string) {
	writer.Header().Set("Content-Type", "text/event-stream")
	controller := http.NewResponseController(writer)
	writeEvent := func(members string) {
		_, _ = fmt.Fprintf(writer, "data: {%s,\"object\":\"chat.completion.chunk\",%s}\n\n", envelope, members)
		_ = controller.Flush()
	}
	for len(text) > 0 {
		var characters []byte
		characters, text = cutCharacters(text, simmodel.BytesPerToken)
		token, _ := jsontext.AppendQuote(nil, characters) // The error only reports the replacement of invalid UTF-8.
		writeEvent(`"choices":[{"index":0,"delta":{"content":` + string(token) + `},"logprobs":null,"finish_reason":null}]`)
	}
	writeEvent(`"choices":[{"index":0,"delta":{},"logprobs":null,"finish_reason":"stop"}]`)
	writeEvent(`"choices":[],` + usage)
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
