package transport

import (
	"fmt"

	"google.golang.org/grpc/mem"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// bufferPool has a tier for each power of two. A pool clears the whole capacity of a buffer, and
// gRPC's default pool has no tier between 32 KiB and 1 MiB.
var bufferPool = mem.NewTieredBufferPool(2<<10, 4<<10, 8<<10, 16<<10, 32<<10, 64<<10, 128<<10, 256<<10, 512<<10, 1<<20, 2<<20)

type generatedMessage interface {
	wire.Message
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// codec is the gRPC codec for the messages of package wire. It checks their bounds, and decoded messages own their bytes.
type codec struct {
	// replyBudget is that of the server to which a client is connected. A server's codec has none.
	replyBudget *costBudget
}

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

// Unmarshal fills a *mem.Buffer with the encoding, which the caller must decode and free.
func (c codec) Unmarshal(data mem.BufferSlice, value any) error {
	switch target := value.(type) {
	case *mem.Buffer:
		*target = data.MaterializeToBuffer(bufferPool)
		return nil
	case wire.Message:
		buffer := data.MaterializeToBuffer(bufferPool)
		defer buffer.Free()
		usage, err := wire.Decode(buffer.ReadOnlyData(), target)
		if c.replyBudget != nil {
			c.replyBudget.chargeCost(replyCost + computeUsageCost(usage))
		}
		return err
	}
	return fmt.Errorf("%T has no vtprotobuf decoder", value)
}
