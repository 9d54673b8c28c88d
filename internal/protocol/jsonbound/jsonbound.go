// Package jsonbound limits what an untrusted JSON document can cost its reader.
package jsonbound

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	// MaxDepth is twice the depth of any valid document. Canonicalization copies a byte once for each
	// object that encloses it.
	MaxDepth = 16

	// Unmarshal allows decodedBytesPerByte for each byte of a document, plus decodedBaseBytes.
	decodedBytesPerByte, decodedBaseBytes = 8, 256 << 10
	// sliceGrowthFactor is the sum of the capacities that append allocates, divided by the final length.
	sliceGrowthFactor = 5
)

// Check returns an error if document is deeper than MaxDepth or has more than maxValueCount values. An empty
// object or array counts twice. Check does not allocate, and leaves the syntax to the decoder.
func Check(document []byte, maxValueCount int) (valueCount int, err error) {
	valueCount, depth := 1, 0
	for index := 0; index < len(document); index++ {
		switch document[index] {
		case '"':
			for index++; index < len(document) && document[index] != '"'; index++ {
				if document[index] == '\\' {
					index++
				}
			}
		case '}', ']':
			depth--
		case '{', '[':
			if depth++; depth > MaxDepth {
				return valueCount, fmt.Errorf("the JSON is nested more than %d levels deep", MaxDepth)
			}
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
	maxBytes, byteCount := decodedBytesPerByte*len(document)+decodedBaseBytes, 0
	chargeValue := func(decoder *jsontext.Decoder, value any) error {
		if kind, _ := decoder.StackIndex(decoder.StackDepth()); kind == '[' {
			byteCount += sliceGrowthFactor * int(reflect.TypeOf(value).Elem().Size())
		}
		if byteCount > maxBytes {
			return fmt.Errorf("the document of %d bytes decodes to more than %d bytes", len(document), maxBytes)
		}
		return errors.ErrUnsupported // This selects the default decoder of the value.
	}
	return json.Unmarshal(document, target, json.JoinOptions(options...), json.WithUnmarshalers(json.UnmarshalFromFunc(chargeValue)))
}
