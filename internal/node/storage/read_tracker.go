package storage

import (
	"sync"
	"sync/atomic"
	"time"
)

const readPollInterval = 10 * time.Millisecond

// readTracker lets one goroutine wait for the reads in progress. Later reads neither wait nor extend
// that wait, because a busy database always has one in progress. The zero value is ready.
type readTracker struct {
	mutex sync.Mutex
	// current holds the reads since the last wait. It is nil before the first of them.
	current *readGroup
}

// readGroup is not a sync.WaitGroup, which could not be used both inside and outside a synctest bubble.
type readGroup struct{ activeCount atomic.Int64 }

func (g *readGroup) endRead() { g.activeCount.Add(-1) }

// beginRead returns the group whose endRead the caller must call.
func (t *readTracker) beginRead() *readGroup {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil {
		t.current = &readGroup{}
	}
	t.current.activeCount.Add(1)
	return t.current
}

func (t *readTracker) waitForEarlierReads() {
	t.mutex.Lock()
	earlier := t.current
	t.current = nil
	t.mutex.Unlock()
	for earlier != nil && earlier.activeCount.Load() > 0 {
		time.Sleep(readPollInterval)
	}
}
