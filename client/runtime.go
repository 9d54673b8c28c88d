package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/lorvane/quorate/verify"
)

// DefaultReadTimeout is the default of Settings.ReadTimeout.
const DefaultReadTimeout = 8 * time.Second

// Settings configures the connections of one client. ReadTimeout, EpochDirectory and Logger are as in client.Options.
type Settings struct {
	key            ed25519.PrivateKey
	verifier       *verify.Verifier
	dialOptions    []grpc.DialOption
	ReadTimeout    time.Duration
	EpochDirectory string
	Logger         *slog.Logger
}

// clientRuntime is what the committees of one client share.
type clientRuntime struct {
	Settings
	// lifetime ends with Close, which then waits for workers.
	lifetime context.Context
	workers  sync.WaitGroup

	stop       context.CancelCauseFunc
	committees []*committee
}

// newRuntime returns a runtime without committees.
func newRuntime(settings Settings) *clientRuntime {
	r := &clientRuntime{Settings: settings}
	r.lifetime, r.stop = context.WithCancelCause(context.Background())
	return r
}

// Close ends all calls with ErrUnavailable and closes the connections.
func (r *clientRuntime) Close() {
	r.stop(errors.New("the client is closed"))
	// An epoch change, which may run on a caller's goroutine, starts workers.
	for _, committee := range r.committees {
		committee.epochsMutex.Lock()
		committee.isClosed = true
		committee.epochsMutex.Unlock()
	}
	r.workers.Wait()
}

// sleepUnlessClosed waits for duration. It returns ErrUnavailable if ctx ends or the client closes first.
func (r *clientRuntime) sleepUnlessClosed(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return newUnavailableError(getContextError(ctx))
	case <-r.lifetime.Done():
		return newUnavailableError(context.Cause(r.lifetime))
	}
}

type elapsedTimeKey struct{}

// WithElapsedTime returns a context whose reads have already used elapsed of Options.ReadTimeout.
func WithElapsedTime(ctx context.Context, elapsed time.Duration) context.Context {
	return context.WithValue(ctx, elapsedTimeKey{}, elapsed)
}

// limitRead returns a context that ends with the remaining read timeout.
func (r *clientRuntime) limitRead(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, r.getReadTimeout(ctx))
}

func (r *clientRuntime) getReadTimeout(ctx context.Context) time.Duration {
	elapsed, _ := ctx.Value(elapsedTimeKey{}).(time.Duration)
	return r.ReadTimeout - elapsed
}
