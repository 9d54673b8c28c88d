// Package costly describes the messages that cost their receiver most. The cost fuzzers write its corpus,
// their tests replay it, and the exhaust adversary sends it.
package costly

import (
	"bytes"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

const unknownFieldNumber = 1000

// Field describes Count occurrences of one field, so that a few bytes describe megabytes. It names the field,
// and so stays valid when the schema grows. A name that the schema lacks stands for an unknown field.
type Field struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	// A field has a Number, a Text or Fields, according to its type.
	Number uint64  `json:"number,omitzero"`
	Text   Text    `json:"text,omitzero"`
	Fields []Field `json:"fields,omitempty"`
}

// Text is Prefix, Count times Unit, Middle, Count times Closer, and Suffix. A # in Unit becomes the index of the repetition.
type Text struct {
	Prefix string `json:"prefix,omitzero"`
	Unit   string `json:"unit,omitzero"`
	Count  int    `json:"count,omitzero"`
	Middle string `json:"middle,omitzero"`
	Closer string `json:"closer,omitzero"`
	Suffix string `json:"suffix,omitzero"`
}

func (t Text) encodeText() []byte {
	count, text := min(t.Count, wire.MaxMessageBytes/max(1, len(t.Unit))), []byte(t.Prefix)
	if before, after, isIndexed := strings.Cut(t.Unit, "#"); isIndexed {
		for index := range count {
			text = append(strconv.AppendInt(append(text, before...), int64(index), 36), after...)
		}
	} else {
		text = append(text, strings.Repeat(t.Unit, count)...)
	}
	return append(text, t.Middle+strings.Repeat(t.Closer, count)+t.Suffix...)
}

// Encode returns the message of type descriptor that fields describe. It omits the occurrences beyond wire.MaxMessageBytes.
func Encode(fields []Field, descriptor protoreflect.MessageDescriptor) (encoded []byte) {
	for _, field := range fields {
		occurrence, count := field.encodeOccurrence(descriptor.Fields().ByName(protoreflect.Name(field.Name)))
		encoded = append(encoded, bytes.Repeat(occurrence, min(count, (wire.MaxMessageBytes-len(encoded))/len(occurrence)))...)
	}
	return encoded
}

func (f Field) encodeOccurrence(declared protoreflect.FieldDescriptor) (occurrence []byte, count int) {
	if declared == nil {
		return encodeContent(unknownFieldNumber, f.Text.encodeText()), f.Count
	}
	if nested := findNestedType(declared); nested != nil {
		return encodeContent(declared.Number(), Encode(f.Fields, nested)), f.Count
	}
	wireType, value := protowire.VarintType, protowire.AppendVarint(nil, f.Number)
	switch declared.Kind() {
	case protoreflect.BytesKind, protoreflect.StringKind:
		return encodeContent(declared.Number(), f.Text.encodeText()), f.Count
	case protoreflect.Fixed64Kind, protoreflect.DoubleKind:
		wireType, value = protowire.Fixed64Type, protowire.AppendFixed64(nil, f.Number)
	case protoreflect.Fixed32Kind, protoreflect.FloatKind:
		wireType, value = protowire.Fixed32Type, protowire.AppendFixed32(nil, uint32(f.Number))
	}
	if declared.IsPacked() {
		return encodeContent(declared.Number(), bytes.Repeat(value, min(f.Count, wire.MaxMessageBytes/len(value)))), 1
	}
	return append(protowire.AppendTag(nil, declared.Number(), wireType), value...), f.Count
}

func encodeContent(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

// findNestedType returns nil unless field is a message or holds the encoding of one.
func findNestedType(field protoreflect.FieldDescriptor) protoreflect.MessageDescriptor {
	if field.Message() != nil {
		return field.Message()
	}
	return wire.FindEncodedMessage(field)
}
