// Package reservation bounds the memory of concurrent requests. A request carries its reservation in
// its context, so that the code that learns the size of the answer can wait for that much capacity.
package reservation

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// ErrTimeout means that other requests have held the capacity until the timeout of the pool or the end of the context.
var ErrTimeout = errors.New("too many large reads are in progress")

// Pool shares a capacity among owners. One owner can hold half of it, and so cannot block the others.
type Pool struct {
	total *semaphore.Weighted
	// overflow serves one request of each owner while total is exhausted, so that a few owners cannot block the others either.
	overflow      *semaphore.Weighted
	ownerCapacity int64
	timeout       time.Duration
	// shares maps an owner's name to a *share.
	shares sync.Map
}

type share struct {
	*semaphore.Weighted
	usesOverflow atomic.Bool
}

// NewPool returns a pool in which Resize waits for at most timeout. Its reservations sum to at most capacity + overflowCapacity.
func NewPool(capacity, overflowCapacity int64, timeout time.Duration) *Pool {
	return &Pool{total: semaphore.NewWeighted(capacity), overflow: semaphore.NewWeighted(overflowCapacity), ownerCapacity: capacity / 2, timeout: timeout}
}

type contextKey struct{}

type reservation struct {
	pool  *Pool
	share *share
	// source is the total or the overflow of pool.
	source *semaphore.Weighted
	size   int64
}

// NewContext returns a context with an empty reservation of owner. The caller must end it with Release.
func (p *Pool) NewContext(ctx context.Context, owner string) context.Context {
	owned, _ := p.shares.LoadOrStore(owner, &share{Weighted: semaphore.NewWeighted(p.ownerCapacity)})
	return context.WithValue(ctx, contextKey{}, &reservation{pool: p, share: owned.(*share)})
}

// tryAcquire follows the acquisition of weight from the share.
func (r *reservation) tryAcquire(weight int64) bool {
	if weight == 0 || r.pool.total.TryAcquire(weight) {
		r.source, r.size = r.pool.total, weight
		return true
	}
	if !r.share.usesOverflow.CompareAndSwap(false, true) {
		return false
	}
	if !r.pool.overflow.TryAcquire(weight) {
		r.share.usesOverflow.Store(false)
		return false
	}
	r.source, r.size = r.pool.overflow, weight
	return true
}

// Resize replaces the reservation of ctx, if it has one, by one of size, in order of arrival. A size beyond
// the owner's share takes all of it. The calls for one reservation must not overlap.
func Resize(ctx context.Context, size int) error {
	r, exists := ctx.Value(contextKey{}).(*reservation)
	if !exists {
		return nil
	}
	Release(ctx)
	ctx, cancel := context.WithTimeout(ctx, r.pool.timeout)
	defer cancel()
	weight := min(int64(size), r.pool.ownerCapacity)
	if r.share.Acquire(ctx, weight) != nil {
		return ErrTimeout
	}
	if r.tryAcquire(weight) {
		return nil
	}
	if r.pool.total.Acquire(ctx, weight) != nil {
		r.share.Release(weight)
		return ErrTimeout
	}
	r.source, r.size = r.pool.total, weight
	return nil
}

// TryResize is Resize without a wait. It reports false, and leaves the reservation empty, if there is no capacity.
func TryResize(ctx context.Context, size int) bool {
	r, exists := ctx.Value(contextKey{}).(*reservation)
	if !exists {
		return true
	}
	Release(ctx)
	weight := min(int64(size), r.pool.ownerCapacity)
	if !r.share.TryAcquire(weight) {
		return false
	}
	if !r.tryAcquire(weight) {
		r.share.Release(weight)
		return false
	}
	return true
}

// GetSize returns the size of the reservation of ctx, or 0 if it has none.
func GetSize(ctx context.Context) int {
	if r, exists := ctx.Value(contextKey{}).(*reservation); exists {
		return int(r.size)
	}
	return 0
}

// Shrink lowers the reservation of ctx, if it has one, to at most size. It never waits.
func Shrink(ctx context.Context, size int) {
	if r, exists := ctx.Value(contextKey{}).(*reservation); exists && r.size > int64(size) {
		r.source.Release(r.size - int64(size))
		r.share.Release(r.size - int64(size))
		if r.size = int64(size); size == 0 && r.source == r.pool.overflow {
			r.share.usesOverflow.Store(false)
		}
	}
}

// Release empties the reservation of ctx, if it has one.
func Release(ctx context.Context) { Shrink(ctx, 0) }
