package batch

import (
	"context"
	"sync"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
)

// rowLimiter limits the rows in progress. The limit falls while the gateway refuses bulk rows, so that the excess
// rows wait here, in input order, and are not uploaded repeatedly.
type rowLimiter struct {
	maxCount int
	released chan struct{}

	mutex       sync.Mutex
	activeCount int
	limit       float64
}

func newRowLimiter(maxCount int) *rowLimiter {
	return &rowLimiter{maxCount: maxCount, limit: float64(maxCount), released: make(chan struct{}, 1)}
}

// acquireSlot waits until a further row may start or ctx ends. Its calls must not overlap.
func (l *rowLimiter) acquireSlot(ctx context.Context) error {
	for ctx.Err() == nil && !l.tryAcquireSlot() {
		select {
		case <-l.released:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (l *rowLimiter) tryAcquireSlot() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.activeCount >= int(l.limit) {
		return false
	}
	l.activeCount++
	return true
}

// releaseSlot raises the limit by a quarter of a row, so at most about one row in four is refused in a steady state.
func (l *rowLimiter) releaseSlot() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activeCount--
	l.limit = min(l.limit+0.25, float64(l.maxCount))
	wakeup.Send(l.released)
}

func (l *rowLimiter) recordRefusal() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.limit = max(1, min(l.limit, float64(l.activeCount)*7/8))
}
