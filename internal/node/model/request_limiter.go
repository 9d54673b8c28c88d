package model

import (
	"context"
	"sync"
)

// requestLimiter keeps context probes from raising the requests in flight above the limit on calls.
// The voter applies that limit to the calls, so a call waits here only for a probe. Its zero value is ready.
type requestLimiter struct {
	mutex sync.Mutex
	// limit is that of the latest call.
	limit                                   int
	callCount, probeCount, waitingCallCount int
	// changed is closed at the next change of a count. It is nil while no request waits.
	changed chan struct{}
}

// waitUntil requires l.mutex, and releases it while it waits.
func (l *requestLimiter) waitUntil(ctx context.Context, condition func() bool) error {
	for ctx.Err() == nil && !condition() {
		if l.changed == nil {
			l.changed = make(chan struct{})
		}
		changed := l.changed
		l.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		l.mutex.Lock()
	}
	return ctx.Err()
}

// decrementCount requires l.mutex.
func (l *requestLimiter) decrementCount(count *int) {
	if *count--; l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

// acquireSlot requires l.mutex.
func (l *requestLimiter) acquireSlot(ctx context.Context, count *int, condition func() bool) (releaseSlot func(), err error) {
	if err := l.waitUntil(ctx, condition); err != nil {
		return nil, err
	}
	*count++
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.decrementCount(count)
	}, nil
}

// acquireCallSlot counts an outage probe as a probe, because the voter gives it no slot. Only an idle node's
// probe waits, since requests that hang may hold every slot.
func (l *requestLimiter) acquireCallSlot(ctx context.Context, limit int, isOutageProbe, isIdle bool) (releaseSlot func(), err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.limit = limit
	l.waitingCallCount++
	defer l.decrementCount(&l.waitingCallCount)
	count := &l.callCount
	if isOutageProbe {
		count = &l.probeCount
	}
	return l.acquireSlot(ctx, count, func() bool {
		return isOutageProbe && !isIdle || l.probeCount == 0 || l.callCount+l.probeCount < l.limit
	})
}

// acquireProbeSlot yields to the waiting calls.
func (l *requestLimiter) acquireProbeSlot(ctx context.Context) (releaseSlot func(), err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.acquireSlot(ctx, &l.probeCount, l.hasFreeSlotLocked)
}

func (l *requestLimiter) hasFreeSlotLocked() bool {
	return l.waitingCallCount+l.callCount+l.probeCount < l.limit
}

func (l *requestLimiter) hasFreeSlot() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hasFreeSlotLocked()
}
