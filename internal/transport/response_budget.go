package transport

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

const (
	maxUnreadResponseBytes = 128 << 20
	// The limits on connections and streams bound the responses below minMeteredBytes.
	minMeteredBytes = 2 << 10
)

// responseBudget bounds the unary responses that each key has not read. gRPC ends a call once it
// has queued the response, so no limit on calls covers them.
type responseBudget struct {
	// semaphores maps each authorized key that has called to a *semaphore.Weighted of bytes.
	semaphores sync.Map
}

// meteredResponse is the pool of its own encoding, so gRPC reports when it has sent the last byte.
type meteredResponse struct {
	generatedMessage
	mem.BufferPool
	release func()
}

func (r *meteredResponse) Put(buffer *[]byte) {
	r.release()
	r.BufferPool.Put(buffer)
}

func (b *responseBudget) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	message, isGenerated := response.(generatedMessage)
	if err != nil || !isGenerated {
		return response, err
	}
	size := int64(message.SizeVT())
	if size < minMeteredBytes {
		return response, nil
	}
	entry, _ := b.semaphores.LoadOrStore(string(GetCallerKey(ctx)), semaphore.NewWeighted(maxUnreadResponseBytes))
	available := entry.(*semaphore.Weighted)
	if !available.TryAcquire(size) {
		return nil, status.Errorf(codes.ResourceExhausted, "the unread responses of the caller's key would exceed %d bytes", maxUnreadResponseBytes)
	}
	metered := &meteredResponse{message, bufferPool, sync.OnceFunc(func() { available.Release(size) })}
	// gRPC does not return the buffers of a closed connection.
	runtime.AddCleanup(metered, func(release func()) { release() }, metered.release)
	return metered, nil
}
