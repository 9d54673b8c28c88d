package model

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"
)

// stringSpan locates the content of a JSON string in its document. It is zero for any other value.
type stringSpan struct{ start, end int }

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (s *stringSpan) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	value, err := decoder.ReadValue()
	if value.Kind() == '"' {
		*s = locateLastString(decoder, len(value)-2)
	}
	return err
}

func locateLastString(decoder *jsontext.Decoder, contentBytes int) stringSpan {
	end := int(decoder.InputOffset()) - 1
	return stringSpan{end - contentBytes, end}
}

// chunkTemplate is a decoded event that added only text. An event that differs from it only in that string,
// and in a later string of padding, has the same structure, and so needs no decoder.
type chunkTemplate struct {
	data          []byte
	text, padding stringSpan
}

// matchEvent returns the text of data if it fits the template.
func (t *chunkTemplate) matchEvent(data []byte) (text textBytes, isMatch bool) {
	if len(t.data) == 0 {
		return nil, false
	}
	text, data, isMatch = cutString(data, t.data[:t.text.start])
	offset := t.text.end
	if isMatch && t.padding.start > offset {
		_, data, isMatch = cutString(data, t.data[offset:t.padding.start])
		offset = t.padding.end
	}
	return text, isMatch && bytes.Equal(data, t.data[offset:])
}

// cutString requires that data starts with prefix, whose last byte opens a valid string. remainder starts with the closing quotation mark.
func cutString(data, prefix []byte) (content, remainder []byte, isValid bool) {
	if !bytes.HasPrefix(data, prefix) {
		return nil, nil, false
	}
	isPlain := true
	for end := len(prefix); end < len(data); end++ {
		switch {
		case data[end] == '"':
			return data[len(prefix):end], data[end:], isPlain || jsontext.Value(data[len(prefix)-1:end+1]).IsValid()
		case data[end] == '\\':
			isPlain = false
			end++
		case data[end] < ' ':
			isPlain = false
		}
	}
	return nil, nil, false
}
