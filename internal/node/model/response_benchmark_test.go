package model

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/spool"
)

// BenchmarkDecodeReply extracts a reply of 20 KB from the body of a response.
func BenchmarkDecodeReply(b *testing.B) {
	paragraph := strings.Repeat("The invoice agrees with the photographs. ", 10) + `\n`
	text := `{"verdict":"deny","rationale":"` + strings.Repeat(paragraph, 50) + `"}`
	body, err := json.Marshal(object{"choices": []object{{"finish_reason": "stop", "message": object{"content": text}}}})
	require.NoError(b, err)
	b.ReportAllocs()
	var extracted []byte
	for b.Loop() {
		decoded, _ := readCompletion(&http.Response{Body: io.NopCloser(bytes.NewReader(body))}, &configuration{}, spool.GetBuffer(b.Context()))
		extracted, _ = decoded.extractText(false)
	}
	require.Equal(b, text, string(extracted))
}

// BenchmarkDecodeStream joins 5,000 events in OpenAI's format. With a running usage, no two events have the same structure.
func BenchmarkDecodeStream(b *testing.B) {
	const eventFormat = `data: {"id":"chatcmpl-0123456789abcdefghijklmnopqrs","object":"chat.completion.chunk","created":1799500000,"model":"m","service_tier":"default",` +
		`"system_fingerprint":"fp_0123456789","choices":[{"index":0,"delta":{"content":%q},"logprobs":null,"finish_reason":null}],%s}` + "\n\n"
	for name, memberFormat := range map[string]string{"padding": `"usage":null,"obfuscation":"%x"`, "running_usage": `"usage":{"completion_tokens":%d}`} {
		var events, text bytes.Buffer
		for index := range 5000 {
			token := []string{" The", " invoice", " is", " \"", "paid", ".\n"}[index%6]
			text.WriteString(token)
			fmt.Fprintf(&events, eventFormat, token, fmt.Sprintf(memberFormat, index))
		}
		events.WriteString(`data: {"choices":[{"finish_reason":"stop"}]}`)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			var extracted []byte
			for b.Loop() {
				decoded, _ := readCompletion(&http.Response{Body: io.NopCloser(bytes.NewReader(events.Bytes()))}, &configuration{Settings: Settings{Model: "m", Stream: true}}, spool.GetBuffer(b.Context()))
				extracted, _ = decoded.extractText(false)
			}
			require.Equal(b, text.String(), string(extracted))
		})
	}
}
