package model

import (
	"bytes"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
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
		decoded, _ := readCompletion(bytes.NewReader(body), false)
		extracted, _ = decoded.extractText(false, true)
	}
	require.Equal(b, text, string(extracted))
}
