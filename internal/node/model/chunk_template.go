package model

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// chunkTemplate is a decoded event, split at its string of text or reasoning and at a later string of padding. An event
// that differs from it only in those strings has the same structure, and so needs no decoder. Its zero value matches none.
type chunkTemplate struct {
	parts       [][]byte
	isReasoning bool
}

func newChunkTemplate(data []byte, decoded *chunk) chunkTemplate {
	if len(decoded.Choices) == 0 || decoded.Choices[0].FinishReason != "" || decoded.Choices[0].Delta.Refusal != "" {
		return chunkTemplate{}
	}
	delta := &decoded.Choices[0].Delta
	text, isReasoning := delta.Content.Value, !isPresent(delta.Content.Value) || string(delta.Content.Value) == `""`
	if isReasoning {
		text = slices.MaxFunc([]jsontext.Value{delta.Reasoning, delta.ReasoningContent}, func(left, right jsontext.Value) int { return len(left) - len(right) })
	}
	// A string is at its member only if it occurs nowhere else. Occurrences may overlap at a quotation mark.
	isUnique := func(value jsontext.Value) bool {
		return value.Kind() == '"' && bytes.Index(data, value) == bytes.LastIndex(data, value)
	}
	if !isUnique(text) {
		return chunkTemplate{}
	}
	prefix, suffix, _ := bytes.Cut(bytes.Clone(data), text)
	parts := [][]byte{prefix, suffix}
	if isUnique(decoded.Obfuscation) {
		parts = append(parts[:1], bytes.Split(suffix, decoded.Obfuscation)...)
	}
	return chunkTemplate{parts, isReasoning}
}

// matchEvent returns the content of data if it fits the template.
func (t *chunkTemplate) matchEvent(data []byte) (content jsontext.Value, isMatch bool) {
	for index, part := range t.parts {
		if data, isMatch = bytes.CutPrefix(data, part); !isMatch || index == len(t.parts)-1 {
			break
		}
		value := findLeadingString(data)
		if data = data[len(value):]; !value.IsValid() {
			return nil, false
		} else if index == 0 && !t.isReasoning {
			content = value
		}
	}
	return content, isMatch && len(data) == 0
}

// findLeadingString returns the string at the start of data without checking its escapes, or nil.
func findLeadingString(data []byte) jsontext.Value {
	for end := 1; end < len(data) && data[0] == '"'; end++ {
		switch data[end] {
		case '"':
			return data[:end+1]
		case '\\':
			end++
		}
	}
	return nil
}
