package bucket

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/stallguard"
)

// cancelGracePeriod lets a healthy call end by itself, so that it does not outlive its caller.
const cancelGracePeriod = time.Second

// stallGuards holds a *stallguard.Guard for each root, so that a hung mount does not accumulate threads.
var stallGuards sync.Map

// timedDirectory gives each call of a directoryBucket the timeout of a network request. The system calls on a hung mount never return.
type timedDirectory struct{ directoryBucket }

func runTimed[Result any](ctx context.Context, b timedDirectory, byteCount int64, call func(context.Context) (Result, error)) (absent Result, _ error) {
	guard, _ := stallGuards.LoadOrStore(b.root, new(stallguard.Guard))
	timeout := computeRequestTimeout(byteCount)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var (
		result   Result
		err      error
		finished = make(chan struct{})
	)
	go func() {
		defer close(finished)
		result, err = stallguard.RunWithTimeout(guard.(*stallguard.Guard), timeout+cancelGracePeriod, func() (Result, error) { return call(ctx) })
	}()
	select {
	case <-finished:
		return result, err
	case <-ctx.Done():
	}
	select {
	case <-finished:
		return result, err
	case <-time.After(cancelGracePeriod):
		return absent, fmt.Errorf("%s does not answer: %w", b.root, ctx.Err())
	}
}

func runTimedWrite(ctx context.Context, b timedDirectory, byteCount int64, write func(context.Context) error) error {
	_, err := runTimed(ctx, b, byteCount, func(ctx context.Context) (struct{}, error) { return struct{}{}, write(ctx) })
	return err
}

func (b timedDirectory) Get(ctx context.Context, key string, maxBytes int64) ([]byte, Version, error) {
	type object struct {
		content []byte
		version Version
	}
	read, err := runTimed(ctx, b, maxBytes, func(ctx context.Context) (read object, err error) {
		read.content, read.version, err = b.directoryBucket.Get(ctx, key, maxBytes)
		return read, err
	})
	return read.content, read.version, err
}

func (b timedDirectory) GetRange(ctx context.Context, key string, offset int64, content []byte) error {
	_, err := runTimed(ctx, b, int64(len(content)), func(ctx context.Context) (struct{}, error) {
		return struct{}{}, b.directoryBucket.GetRange(ctx, key, offset, content)
	})
	return err
}

func (b timedDirectory) HasObject(ctx context.Context, key string) (bool, error) {
	return runTimed(ctx, b, 0, func(ctx context.Context) (bool, error) { return b.directoryBucket.HasObject(ctx, key) })
}

func (b timedDirectory) List(ctx context.Context, directory, startAfter string, maxCount int) ([]string, error) {
	return runTimed(ctx, b, 0, func(ctx context.Context) ([]string, error) {
		return b.directoryBucket.List(ctx, directory, startAfter, maxCount)
	})
}

func (b timedDirectory) CreateRoot(ctx context.Context) error {
	return runTimedWrite(ctx, b, 0, b.directoryBucket.CreateRoot)
}

func (b timedDirectory) Put(ctx context.Context, key string, content []byte, expected Version) error {
	return runTimedWrite(ctx, b, int64(len(content)), func(ctx context.Context) error { return b.directoryBucket.Put(ctx, key, content, expected) })
}

func (b timedDirectory) Delete(ctx context.Context, key string) error {
	return runTimedWrite(ctx, b, 0, func(ctx context.Context) error { return b.directoryBucket.Delete(ctx, key) })
}

func (b timedDirectory) DeleteAllVersions(ctx context.Context, key string) error {
	return runTimedWrite(ctx, b, 0, func(ctx context.Context) error { return b.directoryBucket.DeleteAllVersions(ctx, key) })
}
