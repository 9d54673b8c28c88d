package transport

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxElementCount bounds the fields and repeated elements of one message. An element of 2 encoded
// bytes can allocate 100, so MaxMessageBytes alone does not bound the decoded size.
const maxElementCount = 1 << 18

// bufferPool has a tier for each power of two. A pool clears the whole capacity of a buffer, and
// gRPC's default pool has no tier between 32 KiB and 1 MiB.
var bufferPool = mem.NewTieredBufferPool(2<<10, 4<<10, 8<<10, 16<<10, 32<<10, 64<<10, 128<<10, 256<<10, 512<<10, 1<<20, 2<<20)

type generatedMessage interface {
	proto.Message
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// codec is the gRPC codec for the messages of package wire. Decoded messages own their bytes.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	message, isGenerated := value.(generatedMessage)
	if !isGenerated {
		return nil, fmt.Errorf("%T has no vtprotobuf encoder", value)
	}
	size := message.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		buffer := make(mem.SliceBuffer, size)
		_, err := message.MarshalToSizedBufferVT(buffer)
		return mem.BufferSlice{buffer}, err
	}
	pool := bufferPool
	if metered, isMetered := value.(*meteredResponse); isMetered {
		pool = metered
	}
	buffer := pool.Get(size)
	_, err := message.MarshalToSizedBufferVT(*buffer)
	return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, err
}

func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, isGenerated := value.(generatedMessage)
	if !isGenerated {
		return fmt.Errorf("%T has no vtprotobuf decoder", value)
	}
	buffer := data.MaterializeToBuffer(bufferPool)
	defer buffer.Free()
	encoded := buffer.ReadOnlyData()
	if len(encoded) > maxElementCount && countElements(encoded, message.ProtoReflect().Descriptor()) > maxElementCount {
		return fmt.Errorf("%T is malformed or has more than %d elements", value, maxElementCount)
	}
	return message.UnmarshalVT(encoded)
}

// countElements returns an upper bound of the elements in encoded. The result exceeds
// maxElementCount if encoded is malformed. The schema is not recursive, which bounds the depth.
func countElements(encoded []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for len(encoded) > 0 && count <= maxElementCount {
		number, wireType, fieldLength := protowire.ConsumeField(encoded)
		if fieldLength < 0 {
			return maxElementCount + 1
		}
		count++
		if field := descriptor.Fields().ByNumber(number); field != nil && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagLength:])
			if field.Message() != nil {
				count += countElements(content, field.Message())
			} else if field.IsPacked() {
				count += len(content)
			}
		}
		encoded = encoded[fieldLength:]
	}
	return count
}
