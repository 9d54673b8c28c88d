package quorumclient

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

// Settings configures the connections of one client. ReadTimeout, EpochDirectory, IsAuxiliary and Logger are as in client.Options.
type Settings struct {
	Key            ed25519.PrivateKey
	Verifier       *verify.Verifier
	DialOptions    []grpc.DialOption
	ReadTimeout    time.Duration
	EpochDirectory string
	IsAuxiliary    bool
	Logger         *slog.Logger
}

// Runtime is what the committees of one client share.
type Runtime struct {
	Settings
	// Lifetime ends with Close, which then waits for workers.
	Lifetime context.Context
	Workers  sync.WaitGroup

	stop       context.CancelCauseFunc
	committees []*Committee
}

// NewRuntime returns a runtime without committees.
func NewRuntime(settings Settings) *Runtime {
	r := &Runtime{Settings: settings}
	r.Lifetime, r.stop = context.WithCancelCause(context.Background())
	return r
}

// Close ends all calls with ErrUnavailable and closes the connections.
func (r *Runtime) Close() {
	r.stop(errors.New("the client is closed"))
	// An epoch change, which may run on a caller's goroutine, starts workers.
	for _, committee := range r.committees {
		committee.epochsMutex.Lock()
		committee.isClosed = true
		committee.epochsMutex.Unlock()
	}
	r.Workers.Wait()
}

// SleepUnlessClosed waits for duration. It returns ErrUnavailable if ctx ends or the client closes first.
func (r *Runtime) SleepUnlessClosed(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return NewUnavailableError(GetContextError(ctx))
	case <-r.Lifetime.Done():
		return NewUnavailableError(context.Cause(r.Lifetime))
	}
}

type readStartKey struct{}

// WithElapsedTime gives all reads of ctx one deadline, which is ReadTimeout minus elapsed from now.
func WithElapsedTime(ctx context.Context, elapsed time.Duration) context.Context {
	return context.WithValue(ctx, readStartKey{}, time.Now().Add(-elapsed))
}

// LimitRead returns a context that ends with the remaining read timeout.
func (r *Runtime) LimitRead(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, r.GetReadTimeout(ctx))
}

// GetReadTimeout returns ReadTimeout, or the time until the deadline of WithElapsedTime if that is shorter.
func (r *Runtime) GetReadTimeout(ctx context.Context) time.Duration {
	if start, isSet := ctx.Value(readStartKey{}).(time.Time); isSet {
		return r.ReadTimeout - max(0, time.Since(start))
	}
	return r.ReadTimeout
}
