package wire

import (
	"cmp"
	"reflect"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

const (
	// MaxMessageBytes bounds every message, whatever its fields allow.
	MaxMessageBytes = 16 << 20
	// maxUnknownBytes is the space in each message for the fields of later releases.
	maxUnknownBytes = 512
	// maxFieldCount bounds the fields that a message type declares.
	maxFieldCount = 48
	// maxFramingBytes covers a tag with a length or a number.
	maxFramingBytes = 12
	// sliceGrowthFactor is the sum of the capacities that append allocates, divided by the final length.
	sliceGrowthFactor = 5
	pointerBytes      = 8
	sliceHeaderBytes  = 24
)

// messageSchema holds the options of bounds.proto for one message type.
type messageSchema struct {
	name     protoreflect.Name
	maxBytes int
	// fields is indexed by field number, and is nil for an unknown one.
	fields []*fieldSchema
}

type fieldSchema struct {
	name protoreflect.Name
	kind protoreflect.Kind
	// counterIndex is shared by the members of a oneof.
	counterIndex                          int
	isPacked                              bool
	maxCount, maxBytes, maxJSONValueCount int
	maxValue                              float64
	// decodedBytes is what the decoder allocates for one element, apart from its content.
	decodedBytes            int
	message, encodedMessage *messageSchema
}

// schemas maps a protoreflect.MessageDescriptor to its *messageSchema.
var schemas sync.Map

// GetMaxBytes returns the largest encoding of the type of message that can pass CheckBounds.
func GetMaxBytes(message proto.Message) int {
	return getSchema(message.ProtoReflect().Descriptor()).maxBytes
}

// getSchema requires that no message type contains itself, which also bounds the depth of a message.
func getSchema(descriptor protoreflect.MessageDescriptor) *messageSchema {
	if cached, found := schemas.Load(descriptor); found {
		return cached.(*messageSchema)
	}
	schema := &messageSchema{name: descriptor.Name(), maxBytes: maxUnknownBytes}
	for index := range descriptor.Fields().Len() {
		declared := descriptor.Fields().Get(index)
		field, number := newFieldSchema(declared), int(declared.Number())
		schema.fields = append(schema.fields, make([]*fieldSchema, max(0, number+1-len(schema.fields)))...)
		schema.fields[number] = field
		schema.maxBytes += field.maxCount * (maxFramingBytes + field.maxBytes)
	}
	schema.maxBytes = min(schema.maxBytes, cmp.Or(GetBound(descriptor, E_MaxMessageBytes), MaxMessageBytes))
	schemas.Store(descriptor, schema)
	return schema
}

func newFieldSchema(declared protoreflect.FieldDescriptor) *fieldSchema {
	field := &fieldSchema{
		name: declared.Name(), kind: declared.Kind(), counterIndex: declared.Index(), isPacked: declared.IsPacked(), maxCount: 1,
		maxJSONValueCount: GetBound(declared, E_MaxJsonValues), maxValue: proto.GetExtension(declared.Options(), E_MaxValue).(float64),
	}
	referenceBytes := pointerBytes
	switch field.kind {
	case protoreflect.MessageKind:
		field.message = getSchema(declared.Message())
		field.maxBytes = field.message.maxBytes
		field.decodedBytes = int(reflect.TypeOf(findMessageType(declared.Message().FullName()).Zero().Interface()).Elem().Size())
	case protoreflect.BytesKind, protoreflect.StringKind:
		field.maxBytes, referenceBytes = cmp.Or(GetBound(declared, E_MaxBytes), MaxMessageBytes), sliceHeaderBytes
	}
	if encoded := FindEncodedMessage(declared); encoded != nil {
		field.encodedMessage = getSchema(encoded)
	}
	if declared.IsList() {
		field.maxCount = cmp.Or(GetBound(declared, E_MaxElements), MaxMessageBytes)
	}
	switch oneof := declared.ContainingOneof(); {
	case oneof != nil:
		field.counterIndex = oneof.Fields().Get(0).Index()
		field.decodedBytes += referenceBytes
	case field.isPacked:
		field.decodedBytes += referenceBytes
	case declared.IsList():
		field.decodedBytes += sliceGrowthFactor * referenceBytes
	}
	return field
}

// GetBound returns the value of an integer option of bounds.proto, or 0 if descriptor lacks it.
func GetBound(descriptor protoreflect.Descriptor, option protoreflect.ExtensionType) int {
	return int(proto.GetExtension(descriptor.Options(), option).(uint32))
}

// FindEncodedMessage returns the type that the encoded_message option of field names, or nil.
func FindEncodedMessage(field protoreflect.FieldDescriptor) protoreflect.MessageDescriptor {
	name := proto.GetExtension(field.Options(), E_EncodedMessage).(string)
	if name == "" {
		return nil
	}
	return findMessageType(field.ParentFile().Package().Append(protoreflect.Name(name))).Descriptor()
}

func findMessageType(name protoreflect.FullName) protoreflect.MessageType {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(name)
	if err != nil {
		panic(err) // The name is from a .proto file of this package.
	}
	return messageType
}
