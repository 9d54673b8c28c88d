package model

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestTemplatesAgreeWithTheDecoder(t *testing.T) {
	formats := rapid.SampledFrom([]string{
		`{"choices":[{"delta":{"content":"%s"}}],"obfuscation":"%s"}`,
		`{"obfuscation":"%[2]s", "choices":[{"delta":{"content" : "%[1]s" }}]}`,
		`{"choices":[{"delta":{"reasoning_content":"%s","content":"%s"}}]}`,
		`{"choices":[{"delta":{"reasoning":"%s"},"finish_reason":null}],"obfuscation":"%s"}`,
		`{"choices":[{"delta":{"content":"%s","refusal":"%s"}}]}`,
		`{"choices":[{"delta":{"content":[{"type":"text","text":"%s"}]}}],"id":"%s"}`,
		`{"choices":[{"delta":{"content":"%s"},"finish_reason":"stop"}],"obfuscation":"%s"}`,
	})
	fragments := rapid.SampledFrom([]string{"a", "b", "é", `\n`, `\"`, `\\`, `\ud83d`, `\ude97`, "\xff", `\`, `\x`, "\t", `"`, `","refusal":"no`, `","error":"failed`})
	texts := rapid.Map(rapid.SliceOfN(fragments, 0, 2), func(parts []string) string { return strings.Join(parts, "") })
	rapid.Check(t, func(t *rapid.T) {
		acceptName := func(string) error { return nil }
		actual, expected := streamedCompletion{checkModelName: acceptName}, streamedCompletion{checkModelName: acceptName}
		for range 5 {
			format := formats.Draw(t, "format")
			for range 20 {
				data := fmt.Appendf(nil, format, texts.Draw(t, "text"), texts.Draw(t, "second"))
				expected.textTemplate, expected.reasoningTemplate = chunkTemplate{}, chunkTemplate{}
				require.Equal(t, expected.addEvent(defaultEventType, data), actual.addEvent(defaultEventType, data), "%s", data)
				require.Equal(t, expected.buildCompletion(), actual.buildCompletion(), "%s", data)
			}
		}
	})
}
