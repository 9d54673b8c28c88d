// Package combiner serves concurrent calls in batches, one batch at a time. A lone call does not wait.
package combiner

import (
	"context"
	"sync"
	"time"
)

// Call is one request of a batch.
type Call[Request, Reply any] struct {
	Request Request
	caller  context.Context
	// reply and err are valid once finished is closed.
	reply    Reply
	err      error
	finished chan struct{}
}

// Finish returns reply and err to the caller. A Combiner's function must call it exactly once, unless the call IsAbandoned.
func (c *Call[Request, Reply]) Finish(reply Reply, err error) {
	c.reply, c.err = reply, err
	close(c.finished)
}

// IsAbandoned reports whether the caller's context has ended.
func (c *Call[Request, Reply]) IsAbandoned() bool { return c.caller.Err() != nil }

// Combiner has a goroutine only while it has calls.
type Combiner[Request, Reply any] struct {
	maxCount    int
	minInterval time.Duration
	serveBatch  func([]*Call[Request, Reply])

	mutex     sync.Mutex
	queued    []*Call[Request, Reply]
	isRunning bool
}

// New returns a combiner that passes at most maxCount calls to serveBatch, in order of arrival. A batch begins
// after all of its calls. If it was queued during the previous one, it begins at least minInterval after that did.
func New[Request, Reply any](maxCount int, minInterval time.Duration, serveBatch func([]*Call[Request, Reply])) *Combiner[Request, Reply] {
	return &Combiner[Request, Reply]{maxCount: maxCount, minInterval: minInterval, serveBatch: serveBatch}
}

// SubmitCall returns the values of the call's Finish, or ctx.Err().
func (c *Combiner[Request, Reply]) SubmitCall(ctx context.Context, request Request) (absent Reply, _ error) {
	call := &Call[Request, Reply]{Request: request, caller: ctx, finished: make(chan struct{})}
	c.mutex.Lock()
	if c.queued = append(c.queued, call); !c.isRunning {
		c.isRunning = true
		go c.serveQueue()
	}
	c.mutex.Unlock()
	select {
	case <-call.finished:
		return call.reply, call.err
	case <-ctx.Done():
		return absent, ctx.Err()
	}
}

func (c *Combiner[Request, Reply]) serveQueue() {
	for {
		start := time.Now()
		if batch := c.takeBatch(); len(batch) > 0 {
			c.serveBatch(batch)
		}
		c.mutex.Lock()
		queuedCount := len(c.queued)
		c.isRunning = queuedCount > 0
		c.mutex.Unlock()
		if queuedCount == 0 {
			return
		} else if queuedCount < c.maxCount {
			time.Sleep(c.minInterval - time.Since(start))
		}
	}
}

func (c *Combiner[Request, Reply]) takeBatch() (batch []*Call[Request, Reply]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; len(c.queued) > 0 && len(batch) < c.maxCount; c.queued[0], c.queued = nil, c.queued[1:] {
		if !c.queued[0].IsAbandoned() {
			batch = append(batch, c.queued[0])
		}
	}
	return batch
}
