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
		`{"id":"%[1]s","choices":[{"delta":{"content":"%[1]s"}}],"obfuscation":"%[2]s"}`,
		`{"choices":[{"delta":{"content":"%s","refusal":"%s"}}]}`,
		`{"choices":[{"delta":{"content":[{"type":"text","text":"%s"}]}}],"id":"%s"}`,
		`{"choices":[{"delta":{"content":"%s"},"finish_reason":"stop"}],"obfuscation":"%s"}`,
	})
	fragments := rapid.SampledFrom([]string{"a", "b", ":", ",", "content", "é", `\n`, `\"`, `\\`, `\ud83d`, `\ude97`, "\xff", `\`, `\x`, "\t", `"`, `","refusal":"no`, `","error":"failed`})
	texts := rapid.Map(rapid.SliceOfN(fragments, 0, 2), func(parts []string) string { return strings.Join(parts, "") })
	rapid.Check(t, func(t *rapid.T) {
		actual, expected := eventReader{completion: &completion{}}, eventReader{completion: &completion{}}
		for range 5 {
			format := formats.Draw(t, "format")
			for range 20 {
				data := fmt.Appendf(nil, format, texts.Draw(t, "text"), texts.Draw(t, "second"))
				expected.template = chunkTemplate{}
				require.Equal(t, expected.addEvent("", data), actual.addEvent("", data), "%s", data)
				require.Equal(t, expected.completion, actual.completion, "%s", data)
			}
		}
	})
}
