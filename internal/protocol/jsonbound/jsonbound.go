// Package jsonbound limits what an untrusted JSON document can cost its reader.
package jsonbound

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"reflect"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	// MaxDepth is twice the depth of any valid document. Canonicalization copies a byte once for each
	// object that encloses it.
	MaxDepth = 16
	// MaxMemberCount bounds one object. Beyond it, each pass of the decoder builds a map to find duplicate names.
	MaxMemberCount = 64

	// Unmarshal allows decodedBytesPerByte for each byte of a document, plus decodedBaseBytes. The densest valid
	// document is the audit of abstentions that faulty replicas have filled with empty reason codes.
	decodedBytesPerByte, decodedBaseBytes = 14, 16 << 10
	// sliceGrowthFactor is the sum of the capacities that append allocates, divided by the final length.
	sliceGrowthFactor = 5
	// maxTextBytes bounds a time, a digest or an enumeration, whose parser quotes its input in its error.
	maxTextBytes = 128
)

// Check returns an error if document exceeds MaxDepth or MaxMemberCount, or has more than maxValueCount values. An
// empty object or array counts twice. Check does not allocate, and leaves the syntax to the decoder.
func Check(document []byte, maxValueCount int) (valueCount int, err error) {
	var memberCounts [MaxDepth + 1]int
	valueCount, depth := 1, 0
	for index := 0; index < len(document); index++ {
		switch document[index] {
		case '"':
			for index++; index < len(document) && document[index] != '"'; index++ {
				if document[index] == '\\' {
					index++
				}
			}
		case ':':
			if memberCounts[depth]++; memberCounts[depth] > MaxMemberCount {
				return valueCount, fmt.Errorf("a JSON object has more than %d members", MaxMemberCount)
			}
		case '}', ']':
			depth = max(0, depth-1)
		case '{', '[':
			if depth++; depth > MaxDepth {
				return valueCount, fmt.Errorf("the JSON is nested more than %d levels deep", MaxDepth)
			}
			memberCounts[depth] = 0
			fallthrough
		case ',':
			if valueCount++; valueCount > maxValueCount {
				return valueCount, fmt.Errorf("the JSON has more than %d values", maxValueCount)
			}
		}
	}
	return valueCount, nil
}

// Unmarshal is json.Unmarshal that fails once target is much larger than document. A count of values
// cannot ensure that, because the 3 bytes of an empty array element decode to a struct of any size.
func Unmarshal(document []byte, target any, options ...json.Options) error {
	budget := budgets.Get().(*sizeBudget)
	defer budgets.Put(budget)
	budget.documentBytes, budget.decodedBytes = len(document), 0
	return json.Unmarshal(document, target, json.JoinOptions(options...), budget.option)
}

// sizeBudget counts the bytes that one document has decoded to. option applies its chargeValue to every value.
type sizeBudget struct {
	documentBytes, decodedBytes int
	option                      json.Options
}

// budgets recycles each option, whose cache of types costs more to fill than a small document does to decode.
var budgets = sync.Pool{New: func() any {
	budget := &sizeBudget{}
	budget.option = json.WithUnmarshalers(json.UnmarshalFromFunc(budget.chargeValue))
	return budget
}}

func (b *sizeBudget) chargeValue(decoder *jsontext.Decoder, value any) error {
	if kind, _ := decoder.StackIndex(decoder.StackDepth()); kind == '[' {
		b.decodedBytes += sliceGrowthFactor * int(reflect.TypeOf(value).Elem().Size())
	}
	if _, isText := value.(encoding.TextUnmarshaler); isText && !startsWithShortText(decoder.UnreadBuffer()) {
		return fmt.Errorf("the value must have at most %d bytes and no escape sequence", maxTextBytes)
	}
	if maxBytes := decodedBytesPerByte*b.documentBytes + decodedBaseBytes; b.decodedBytes > maxBytes {
		return fmt.Errorf("the document of %d bytes decodes to more than %d bytes", b.documentBytes, maxBytes)
	}
	return errors.ErrUnsupported // This selects the default decoder of the value.
}

// startsWithShortText is also true if the next value is no string.
func startsWithShortText(unread []byte) bool {
	text, isString := bytes.CutPrefix(bytes.TrimLeft(unread, " \t\r\n:,"), []byte(`"`))
	end := bytes.IndexAny(text[:min(len(text), maxTextBytes+1)], `"\`)
	return !isString || end >= 0 && text[end] == '"'
}
