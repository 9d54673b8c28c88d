package submission

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
)

const (
	// MinBulkWindow is the number of bulk claims that a client keeps in the admission queue while none is admitted.
	MinBulkWindow = 16
	// BulkDeadlineMargin is the time that a signed claim can need until its admission or its rejection.
	BulkDeadlineMargin = 8 * time.Second
)

// bulkQueue holds the histories that have only bulk submissions. They wait in the client, because every node stores
// a claim each time that it joins the admission queue. The zero value is an empty queue.
type bulkQueue struct {
	// histories is in order of arrival. Each has isInBulkQueue set.
	histories []*history
	// sentCount is the number of unresolved bulk links. It is limited to MinBulkWindow plus admissions, so the
	// admission queue holds what the committee admits in about windowDecayTime.
	sentCount  int
	admissions decayingSum
}

func (h *history) isBulk() bool {
	return !slices.ContainsFunc(h.queue, func(s *submission) bool { return !s.isBulk })
}

func (q *bulkQueue) addHistory(h *history) {
	if !h.isInBulkQueue {
		h.isInBulkQueue, q.histories = true, append(q.histories, h)
	}
}

// buildBulkDeliveriesLocked starts the runs at the front of the bulk queue. It leaves half of the send window to live claims.
func (b *Submitter) buildBulkDeliveriesLocked(canSend bool, now time.Time) (deliveries []*delivery) {
	q := &b.bulk
	windowSize := MinBulkWindow + int(q.admissions.getValue(now))
	for len(q.histories) > 0 {
		h := q.histories[0]
		// Any other history has ended or has become live. The dispatcher queues it again if that is needed.
		if len(h.queue) > 0 && h.unresolvedCount == 0 && !h.isScheduled {
			freeBytes := b.window.getSize(now)/2 - b.window.unorderedBytes
			if !canSend || q.sentCount >= windowSize || freeBytes <= 0 {
				wakeup.Send(b.wake)
				break
			}
			deliveries = b.startRunLocked(deliveries, h, runLimits{byteCount: min(freeBytes, maxRunBytes), linkCount: windowSize, isBulk: true})
			q.sentCount += len(h.run)
		}
		h.isInBulkQueue, q.histories[0], q.histories = false, nil, q.histories[1:]
	}
	return deliveries
}

// startBulkTimerLocked refuses s if it is still unsigned shortly before the deadline of its context. The caller would
// otherwise get ErrUnavailable, which leaves the outcome open.
func (b *Submitter) startBulkTimerLocked(s *submission) {
	if deadline, hasDeadline := s.ctx.Deadline(); hasDeadline {
		s.bulkTimer = time.AfterFunc(max(time.Until(deadline)-BulkDeadlineMargin, SendQueueTimeout), func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			if s.isBulkWaitOver = true; !s.isFinished && !s.wasSigned {
				b.rejectSubmissionLocked(s)
			}
		})
	}
}
