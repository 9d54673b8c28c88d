package testcluster

import (
	"context"
	"errors"

	"github.com/lorvane/quorate/internal/localcluster/supervisor"
)

// task is a node or a gateway that runs on a goroutine.
type task struct {
	cancel context.CancelFunc
	// lifetime ends when the goroutine has set err.
	lifetime context.Context
	err      error
}

func startTask(run func(context.Context) error) *task {
	ctx, cancel := context.WithCancel(context.Background())
	lifetime, endLifetime := context.WithCancelCause(context.Background())
	started := &task{cancel: cancel, lifetime: lifetime}
	go func() {
		started.err = run(ctx)
		endLifetime(errors.Join(errors.New("the task has ended"), started.err))
	}()
	return started
}

func (t *task) waitUntilReady(address string) error {
	ctx, cancel := context.WithTimeout(t.lifetime, readyTimeout)
	defer cancel()
	return supervisor.WaitUntilReady(ctx, address)
}

// stopTask does nothing if t is nil.
func (t *task) stopTask() error {
	if t == nil {
		return nil
	}
	t.cancel()
	<-t.lifetime.Done()
	return t.err
}
