package combiner

import (
	"context"
	"math"
	"sync"
	"time"
)

// SharedReads runs one read for all concurrent callers with the same key. Unlike with singleflight, a caller gets only
// a read that began after its call, so sharing returns nothing stale. The zero value is ready for concurrent use.
type SharedReads[Reply any] struct {
	// MinInterval is the minInterval of New for each key.
	MinInterval time.Duration

	mutex  sync.Mutex
	groups map[string]*readGroup[Reply]
}

type readFunc[Reply any] = func(context.Context) (Reply, error)

type readGroup[Reply any] struct {
	calls       *Combiner[readFunc[Reply], Reply]
	callerCount int
	cancelReads context.CancelFunc
}

// Read returns the result of read, or of that of another caller with key, or ctx.Err(). Callers must not modify
// the reply. The context of read ends when key has no caller left, and has none of the values of ctx.
func (s *SharedReads[Reply]) Read(ctx context.Context, key string, read readFunc[Reply]) (Reply, error) {
	group := s.joinGroup(key)
	defer s.leaveGroup(key, group)
	return group.calls.SubmitCall(ctx, read)
}

func (s *SharedReads[Reply]) joinGroup(key string) *readGroup[Reply] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.groups == nil {
		s.groups = map[string]*readGroup[Reply]{}
	}
	if s.groups[key] == nil {
		ctx, cancel := context.WithCancel(context.Background())
		s.groups[key] = &readGroup[Reply]{cancelReads: cancel, calls: New(math.MaxInt, s.MinInterval, func(calls []*Call[readFunc[Reply], Reply]) {
			reply, err := calls[0].Request(ctx)
			for _, call := range calls {
				call.Finish(reply, err)
			}
		})}
	}
	s.groups[key].callerCount++
	return s.groups[key]
}

func (s *SharedReads[Reply]) leaveGroup(key string, group *readGroup[Reply]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if group.callerCount--; group.callerCount == 0 {
		group.cancelReads()
		delete(s.groups, key)
	}
}
