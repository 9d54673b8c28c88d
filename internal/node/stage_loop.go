package node

import (
	"context"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/core/replica"
)

// stageLoop runs one stage of the replica on a goroutine of its own.
type stageLoop struct {
	stage   replica.Stage
	getTime func() time.Duration
	// mutex serializes all calls of the stage.
	mutex sync.Mutex
	inbox inbox
	// wakeup has capacity 1 and asks the loop for an Advance.
	wakeup chan struct{}
}

func newStageLoop(getTime func() time.Duration) *stageLoop {
	return &stageLoop{getTime: getTime, wakeup: make(chan struct{}, 1)}
}

func (l *stageLoop) requestAdvance() { wakeup.Send(l.wakeup) }

// runStage calls advance after each input and at each deadline, and carries out the output. It holds
// no lock during an fsync, and input that arrives meanwhile shares the next one.
func (l *stageLoop) runStage(ctx context.Context, advance func() (replica.Output, error), send func(replica.Message)) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-l.wakeup:
		case <-timer.C:
		}
		output, err := advance()
		if err != nil {
			return err
		}
		if err := output.SyncAndSend(send); err != nil {
			return err
		}
		timer.Reset(output.Deadline - l.getTime())
	}
}

func (l *stageLoop) advanceStage() (replica.Output, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.drainInbox()
	return l.stage.Advance(l.getTime())
}

// deliverEntry leaves entry to the next Advance, which the caller must request. It waits for the stage
// only if the peer has reached its bound.
func (l *stageLoop) deliverEntry(entry inboxEntry) {
	if l.inbox.addEntry(entry) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.drainInbox()
	}
}

// drainInbox requires mutex.
func (l *stageLoop) drainInbox() {
	for _, entry := range l.inbox.takeEntries() {
		if entry.message.Content == nil {
			l.stage.SetConnected(entry.peer, entry.isConnected)
		} else {
			l.stage.Receive(l.getTime(), entry.peer, entry.message)
		}
	}
}

// tryDrainInbox lets the stage receive its messages on the caller's goroutine if it is idle or waits for the disk.
func (l *stageLoop) tryDrainInbox() {
	if l.mutex.TryLock() {
		defer l.mutex.Unlock()
		l.drainInbox()
	}
}
