package storage

import "sync"

// readTracker lets one goroutine wait for the reads in progress. Later reads neither wait nor extend
// that wait, because a busy database always has one in progress. The zero value is ready.
type readTracker struct {
	mutex sync.Mutex
	// current counts the reads since the last wait. It is nil before the first of them.
	current *sync.WaitGroup
}

// beginRead returns a group whose Done the caller must call at the end of its read.
func (t *readTracker) beginRead() *sync.WaitGroup {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil {
		t.current = &sync.WaitGroup{}
	}
	t.current.Add(1)
	return t.current
}

func (t *readTracker) waitForEarlierReads() {
	t.mutex.Lock()
	earlier := t.current
	t.current = nil
	t.mutex.Unlock()
	if earlier != nil {
		earlier.Wait()
	}
}
