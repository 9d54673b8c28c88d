// Package logqueue keeps a log destination that nobody reads from blocking a server.
package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// writeTimeout is the longest time for which a line delays its callers.
	writeTimeout   = 50 * time.Millisecond
	maxQueuedBytes = 1 << 20
)

// Writer passes lines to its destination in order. While the destination keeps up, Write returns after
// its line has been written, so a process may exit without a flush. Otherwise it queues the line, or
// drops it if the queue is full. It is safe for concurrent use.
type Writer struct {
	destination io.Writer

	mutex        sync.Mutex
	queued       bytes.Buffer
	droppedCount int
	// drained is nil while the queue is idle. It is closed once the queue is empty. No caller waits beyond drainDeadline.
	drained       chan struct{}
	drainDeadline time.Time
}

// NewWriter returns a Writer to destination.
func NewWriter(destination io.Writer) *Writer { return &Writer{destination: destination} }

// Write never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	if w.queued.Len() < maxQueuedBytes {
		w.queued.Write(line)
	} else {
		w.droppedCount++
	}
	if w.drained == nil {
		w.drained, w.drainDeadline = make(chan struct{}), time.Now().Add(writeTimeout)
		go w.drainQueue()
	}
	drained, deadline := w.drained, w.drainDeadline
	w.mutex.Unlock()
	select {
	case <-drained:
	case <-time.After(time.Until(deadline)):
	}
	return len(line), nil
}

func (w *Writer) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.queued.Len() > 0 {
		if w.droppedCount > 0 {
			fmt.Fprintf(&w.queued, "level=WARN msg=\"dropped log lines, because the reader of the log was blocked\" line_count=%d\n", w.droppedCount)
		}
		lines := w.queued.Bytes()
		w.queued, w.droppedCount = bytes.Buffer{}, 0
		w.mutex.Unlock()
		_, _ = w.destination.Write(lines)
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained = nil
}
