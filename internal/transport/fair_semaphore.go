package transport

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// FairSemaphore bounds the concurrent work of gRPC handlers. Each key has at most as many holders and
// waiters in its queue as it has units, so a call waits for one turn of each other key, however many
// calls that key has made.
type FairSemaphore struct {
	unitCount int64
	shared    *semaphore.Weighted
	// gates maps each key that has called to a *semaphore.Weighted of unitCount.
	gates sync.Map
}

// NewFairSemaphore returns a semaphore of unitCount units.
func NewFairSemaphore(unitCount int64) *FairSemaphore {
	return &FairSemaphore{unitCount: unitCount, shared: semaphore.NewWeighted(unitCount)}
}

// Acquire takes one unit for the caller of the handler of ctx, or fails when ctx ends.
func (s *FairSemaphore) Acquire(ctx context.Context) (release func(), err error) {
	entry, _ := s.gates.LoadOrStore(string(GetCallerKey(ctx)), semaphore.NewWeighted(s.unitCount))
	gate := entry.(*semaphore.Weighted)
	if err := gate.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := s.shared.Acquire(ctx, 1); err != nil {
		gate.Release(1)
		return nil, err
	}
	return func() {
		s.shared.Release(1)
		gate.Release(1)
	}, nil
}
