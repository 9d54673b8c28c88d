package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lorvane/quorate/internal/protocol/jsonbound"
)

// A message may decode to decodedBytesPerByte times its size plus decodedBaseBytes. The counts of nested
// fields multiply, so they alone would allow far more.
const decodedBytesPerByte, decodedBaseBytes = 16, 960 << 10

// The allocator rounds a short string up to allocationUnitBytes.
const allocationUnitBytes = 16

// Usage is the work that a message asks of its receiver.
type Usage struct {
	// ElementCount includes the fields of nested encodings and the values of JSON documents.
	ElementCount int
	// DocumentCount and DocumentBytes describe the fields that hold JSON.
	DocumentCount, DocumentBytes int

	decodedBytes int
}

// Message is a generated message type.
type Message interface {
	proto.Message
	UnmarshalVT([]byte) error
}

// Decode decodes encoded into message if it passes CheckBounds. The message owns its bytes.
func Decode(encoded []byte, message Message) (Usage, error) {
	usage, err := CheckBounds(encoded, message)
	if err != nil {
		return usage, err
	}
	return usage, message.UnmarshalVT(encoded)
}

// CheckBounds checks encoded against the options of bounds.proto on the type of message, in one pass that
// does not allocate. It also refuses what no encoder of this package writes: invalid UTF-8 in a string, and a
// second occurrence of a singular field, a oneof or a packed list. With an error, usage covers the part that was read.
func CheckBounds(encoded []byte, message proto.Message) (usage Usage, err error) {
	schema := getSchema(message.ProtoReflect().Descriptor())
	if err := usage.checkMessage(encoded, schema); err != nil {
		return usage, fmt.Errorf("%s: %w", schema.name, err)
	}
	if limit := decodedBytesPerByte*len(encoded) + decodedBaseBytes; usage.decodedBytes > limit {
		return usage, fmt.Errorf("%s: %d bytes would decode to %d; the limit is %d", schema.name, len(encoded), usage.decodedBytes, limit)
	}
	return usage, nil
}

// ConsumeField splits off the first field of encoded. value excludes the tag and any length. It refuses
// groups, which have no length and can nest.
func ConsumeField(encoded []byte) (number protowire.Number, wireType protowire.Type, value, rest []byte, err error) {
	number, wireType, tagLength := protowire.ConsumeTag(encoded)
	length := -1
	switch {
	case tagLength < 0 || wireType == protowire.StartGroupType:
	case wireType == protowire.BytesType:
		value, length = protowire.ConsumeBytes(encoded[tagLength:])
	default:
		length = protowire.ConsumeFieldValue(number, wireType, encoded[tagLength:])
		value = encoded[tagLength:][:max(0, length)]
	}
	if length < 0 {
		return 0, 0, nil, nil, errMalformed
	}
	return number, wireType, value, encoded[tagLength+length:], nil
}

var errMalformed = errors.New("the encoding is malformed")

func (u *Usage) checkMessage(encoded []byte, schema *messageSchema) error {
	if len(encoded) > schema.maxBytes {
		return newLimitError(len(encoded), "bytes", schema.maxBytes)
	}
	var counts [maxFieldCount]int32
	for unknownBytes := 0; len(encoded) > 0; {
		number, wireType, value, rest, err := ConsumeField(encoded)
		if err != nil {
			return err
		}
		u.ElementCount++
		if int(number) < len(schema.fields) && schema.fields[number] != nil {
			field := schema.fields[number]
			if err := u.checkField(field, wireType, value, &counts[field.counterIndex]); err != nil {
				return fmt.Errorf("%s: %w", field.name, err)
			}
		} else {
			u.decodedBytes += sliceGrowthFactor * (len(encoded) - len(rest))
			if unknownBytes += len(encoded) - len(rest); unknownBytes > maxUnknownBytes {
				return newLimitError(unknownBytes, "bytes of unknown fields", maxUnknownBytes)
			}
		}
		encoded = rest
	}
	return nil
}

// checkField adds the elements of one occurrence of field to count. The decoder refuses any other wrong wireType.
func (u *Usage) checkField(field *fieldSchema, wireType protowire.Type, value []byte, count *int32) error {
	elementCount := 1
	if field.isPacked {
		if *count > 0 || wireType != protowire.BytesType {
			return errors.New("the list is not packed in one field")
		}
		elementCount = countPackedElements(field.kind, value)
		u.ElementCount += elementCount
	}
	u.decodedBytes += elementCount * field.decodedBytes
	if *count += int32(elementCount); int(*count) > field.maxCount {
		return newLimitError(int(*count), "elements", field.maxCount)
	}
	switch {
	case field.message != nil:
		return u.checkMessage(value, field.message)
	case field.kind == protoreflect.BytesKind || field.kind == protoreflect.StringKind:
		return u.checkContent(field, value)
	case field.kind == protoreflect.FloatKind && wireType == protowire.Fixed32Type:
		return checkRange(float64(math.Float32frombits(binary.LittleEndian.Uint32(value))), field.maxValue)
	case field.kind == protoreflect.DoubleKind && wireType == protowire.Fixed64Type:
		return checkRange(math.Float64frombits(binary.LittleEndian.Uint64(value)), field.maxValue)
	}
	return nil
}

func (u *Usage) checkContent(field *fieldSchema, content []byte) error {
	u.decodedBytes += (len(content) + allocationUnitBytes - 1) / allocationUnitBytes * allocationUnitBytes
	switch {
	case len(content) > field.maxBytes:
		return newLimitError(len(content), "bytes", field.maxBytes)
	case field.kind == protoreflect.StringKind && !utf8.Valid(content):
		return errors.New("the string is not valid UTF-8")
	case field.encodedMessage != nil:
		var nested Usage
		_ = nested.checkMessage(content, field.encodedMessage) // The decoder of the content judges it.
		u.ElementCount += nested.ElementCount
	case field.maxJSONValueCount > 0:
		valueCount, err := jsonbound.Check(content, field.maxJSONValueCount)
		u.ElementCount += valueCount
		u.DocumentCount++
		u.DocumentBytes += len(content)
		return err
	}
	return nil
}

func countPackedElements(kind protoreflect.Kind, list []byte) (elementCount int) {
	switch kind {
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return len(list) / 8
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return len(list) / 4
	}
	for _, value := range list {
		elementCount += int(^value >> 7)
	}
	return elementCount
}

func checkRange(value, maxValue float64) error {
	if value >= 0 && value <= maxValue {
		return nil
	}
	return fmt.Errorf("%v is not from 0 to %v", value, maxValue)
}

func newLimitError(count int, unit string, limit int) error {
	return fmt.Errorf("%d %s exceed the limit of %d", count, unit, limit)
}
