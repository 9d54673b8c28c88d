package transport

import (
	"context"
	"runtime"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// InboundSlot admits one inbound stream of one peer at a time. The newest stream wins, because
// the older one may belong to a process or connection that no longer exists. The zero value is
// ready for use.
type InboundSlot struct {
	mutex  sync.Mutex
	cancel context.CancelFunc
	// token is held by the running receive function, which can outlive its stream's handler.
	token chan struct{}
}

// Serve is the body of the handler of a stream with context ctx, called by the peer of link. It
// ends the previous stream, runs receive on a new goroutine once the previous one has returned,
// and calls sendHeartbeat at once and then every heartbeatInterval. It returns when either
// function fails, the link ends or a newer stream arrives.
func (s *InboundSlot) Serve(ctx context.Context, link *Link, heartbeatInterval time.Duration, receive, sendHeartbeat func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(link.Context, cancel)()
	s.mutex.Lock()
	if s.token == nil {
		s.token = make(chan struct{}, 1)
	} else {
		s.cancel()
	}
	s.cancel = cancel
	s.mutex.Unlock()

	result := make(chan error, 1)
	go func() {
		select {
		case s.token <- struct{}{}:
			result <- receive()
			<-s.token
		case <-ctx.Done():
		}
	}()
	for {
		if err := sendHeartbeat(); err != nil {
			return err
		}
		select {
		case <-time.After(delay.GetTimeToMultiple(heartbeatInterval)):
			// An overloaded process sends fewer heartbeats, which would otherwise use much of its time.
			runtime.Gosched()
		case err := <-result:
			return err
		case <-ctx.Done():
			return status.Error(codes.Aborted, "the stream or the caller's key was replaced, or the node is stopping")
		}
	}
}
