// Package stallguard gives a timeout to calls that cannot be cancelled, such as reads and writes of a disk.
package stallguard

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// ErrStalled means that this call or an earlier one has exceeded its timeout and has not returned.
var ErrStalled = errors.New("the disk does not answer")

// Guard refuses new calls while one is overdue, so that a stalled disk does not accumulate threads.
// Its zero value is ready for concurrent use.
type Guard struct{ overdueCount atomic.Int64 }

// RunWithTimeout returns the results of call, or ErrStalled. After ErrStalled, call may still be running.
func RunWithTimeout[Result any](guard *Guard, timeout time.Duration, call func() (Result, error)) (absent Result, _ error) {
	if guard.overdueCount.Load() > 0 {
		return absent, fmt.Errorf("%w within %v", ErrStalled, timeout)
	}
	var (
		result Result
		err    error
	)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		result, err = call()
	}()
	select {
	case <-finished:
		return result, err
	case <-time.After(timeout):
	}
	guard.overdueCount.Add(1)
	go func() {
		<-finished
		guard.overdueCount.Add(-1)
	}()
	return absent, fmt.Errorf("%w within %v", ErrStalled, timeout)
}
