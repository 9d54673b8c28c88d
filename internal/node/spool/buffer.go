package spool

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
)

// Buffer is a sequence of bytes in a Pool. Only Read and Close may be called concurrently. It must be closed.
type Buffer struct {
	pool *Pool

	mutex  sync.Mutex
	chunks []chunk
	// tail follows chunks. It is nil, or a prefix of an element of blocks.
	tail []byte
	// unread is the rest of the chunk that Read has begun.
	unread                   []byte
	byteCount, reservedBytes int
	isClosed                 bool
}

// chunk is in the file if data is nil, and otherwise charges its capacity to the Pool.
type chunk struct {
	data     []byte
	isPooled bool
	block    fileBlock
}

// NewBuffer returns an empty Buffer.
func (p *Pool) NewBuffer() *Buffer { return &Buffer{pool: p} }

// GetPool returns the Pool of b.
func (b *Buffer) GetPool() *Pool { return b.pool }

type contextKey struct{}

// NewContext returns a context for a call whose reply must use buffer.
func NewContext(ctx context.Context, buffer *Buffer) context.Context {
	return context.WithValue(ctx, contextKey{}, buffer)
}

// GetBuffer returns the Buffer of ctx, or else one without a limit, which needs no Close.
func GetBuffer(ctx context.Context) *Buffer {
	if buffer, exists := ctx.Value(contextKey{}).(*Buffer); exists {
		return buffer
	}
	return newMemoryPool(math.MaxInt).NewBuffer()
}

// GetSize returns the number of bytes in b.
func (b *Buffer) GetSize() int { return b.byteCount }

// Append copies data to the end of b.
func (b *Buffer) Append(data []byte) {
	for len(data) > 0 {
		byteCount := copy(b.getFreeSpace(), data)
		b.extendTail(byteCount)
		data = data[byteCount:]
	}
}

// ReadFrom implements io.ReaderFrom.
func (b *Buffer) ReadFrom(source io.Reader) (totalCount int64, err error) {
	for err == nil {
		var byteCount int
		byteCount, err = source.Read(b.getFreeSpace())
		b.extendTail(byteCount)
		totalCount += int64(byteCount)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return totalCount, err
}

func (b *Buffer) getFreeSpace() []byte {
	if b.tail == nil {
		b.tail = blocks.Get().(*[fileBlockBytes]byte)[:0]
	}
	return b.tail[len(b.tail):blockBytes]
}

func (b *Buffer) extendTail(byteCount int) {
	if b.tail, b.byteCount = b.tail[:len(b.tail)+byteCount], b.byteCount+byteCount; len(b.tail) == blockBytes {
		b.sealTail()
	}
}

// sealTail turns the tail into a chunk.
func (b *Buffer) sealTail() {
	tail := b.tail
	if b.tail = nil; tail == nil {
		return
	}
	if !b.pool.tryCharge(cap(tail)) {
		if block, err := b.pool.writeBlock(tail); err == nil {
			b.chunks = append(b.chunks, chunk{block: block})
			blocks.Put((*[fileBlockBytes]byte)(tail[:fileBlockBytes]))
			return
		}
		b.pool.memoryBytes.Add(int64(cap(tail)))
	}
	b.chunks = append(b.chunks, chunk{data: tail, isPooled: true})
}

// Reserve waits until the caller may hold about byteCount bytes outside b. The next Store or Close
// ends the reservation, and the caller must not wait for the network or for a timer before that.
func (b *Buffer) Reserve(byteCount int) {
	b.releaseReservation()
	b.reservedBytes = min(byteCount, maxReservedBytes)
	_ = b.pool.reserved.Acquire(context.Background(), int64(b.reservedBytes)) // That context never ends.
}

func (b *Buffer) releaseReservation() {
	if b.reservedBytes > 0 {
		b.pool.reserved.Release(int64(b.reservedBytes))
		b.reservedBytes = 0
	}
}

// Store replaces the content of b with data, which must not change afterwards.
func (b *Buffer) Store(data []byte) {
	defer b.releaseReservation()
	if b.clearContent(); len(data) > 0 && b.pool.tryCharge(cap(data)) {
		b.chunks, b.byteCount = append(b.chunks, chunk{data: data}), len(data)
		return
	}
	b.Append(data)
	b.sealTail()
}

// Load empties b, and returns its content after prefix, under a reservation as by Reserve. An error leaves the content in b.
func (b *Buffer) Load(prefix []byte) (content []byte, err error) {
	b.Reserve(b.byteCount)
	if content, err = b.Peek(prefix); err != nil {
		b.releaseReservation()
		return nil, err
	}
	b.clearContent()
	return content, nil
}

// Peek returns the content of b after prefix, without a reservation. The result may be the data of Store.
func (b *Buffer) Peek(prefix []byte) (content []byte, err error) {
	if b.isClosed {
		return nil, io.ErrClosedPipe
	} else if len(prefix) == 0 && len(b.chunks) == 1 && b.tail == nil && b.chunks[0].data != nil && !b.chunks[0].isPooled {
		return b.chunks[0].data, nil
	}
	content = slices.Grow(prefix, b.byteCount)
	for _, loaded := range b.chunks {
		if content, err = b.appendChunk(content, loaded); err != nil {
			return nil, err
		}
	}
	return append(content, b.tail...), nil
}

func (b *Buffer) appendChunk(destination []byte, source chunk) ([]byte, error) {
	if source.data != nil {
		return append(destination, source.data...), nil
	}
	return b.pool.appendBlock(destination, source.block)
}

// Read consumes the content that Store has left. It needs no reservation.
func (b *Buffer) Read(destination []byte) (byteCount int, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.isClosed:
		return 0, io.ErrClosedPipe
	case len(b.chunks) == 0:
		return 0, io.EOF
	case len(b.unread) > 0:
	case b.chunks[0].data != nil:
		b.unread = b.chunks[0].data
	default:
		if b.unread, err = b.pool.appendBlock(nil, b.chunks[0].block); err != nil {
			return 0, err
		}
	}
	byteCount = copy(destination, b.unread)
	if b.unread, b.byteCount = b.unread[byteCount:], b.byteCount-byteCount; len(b.unread) == 0 {
		b.freeChunk(b.chunks[0])
		b.chunks[0], b.chunks, b.unread = chunk{}, b.chunks[1:], nil
	}
	return byteCount, nil
}

// Close frees the content and the reservation. It returns nil.
func (b *Buffer) Close() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	b.clearContent()
	b.releaseReservation()
	return nil
}

func (b *Buffer) clearContent() {
	for _, freed := range b.chunks {
		b.freeChunk(freed)
	}
	if b.tail != nil {
		blocks.Put((*[fileBlockBytes]byte)(b.tail[:fileBlockBytes]))
	}
	b.chunks, b.tail, b.unread, b.byteCount = nil, nil, nil, 0
}

func (b *Buffer) freeChunk(freed chunk) {
	if freed.data == nil {
		b.pool.freeBlock(freed.block)
		return
	}
	if b.pool.memoryBytes.Add(-int64(cap(freed.data))); freed.isPooled {
		blocks.Put((*[fileBlockBytes]byte)(freed.data[:fileBlockBytes]))
	}
}
