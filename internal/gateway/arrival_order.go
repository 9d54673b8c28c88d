package gateway

import (
	"container/list"
	"sync"
	"time"
)

// uploadHoldTimeout is how long a request whose body is still arriving keeps later requests waiting.
const uploadHoldTimeout = 100 * time.Millisecond

// arrivalQueue passes writing requests to the client in their order of arrival. The history of a request is
// unknown until its token has been read from disk and its body parsed, and those steps take varying times.
// The zero value is an empty queue.
type arrivalQueue struct {
	mutex sync.Mutex
	// tickets holds each *arrivalTicket that has not left, oldest first.
	tickets list.List
}

// arrivalTicket is the position of one request in an arrivalQueue.
type arrivalTicket struct {
	queue *arrivalQueue
	// element is nil once the ticket has left the queue.
	element *list.Element
	// reachedFront is closed once all earlier tickets have left.
	reachedFront chan struct{}
}

func (q *arrivalQueue) takeTicket() *arrivalTicket {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ticket := &arrivalTicket{queue: q, reachedFront: make(chan struct{})}
	if ticket.element = q.tickets.PushBack(ticket); q.tickets.Len() == 1 {
		close(ticket.reachedFront)
	}
	return ticket
}

// leaveQueue is idempotent.
func (t *arrivalTicket) leaveQueue() {
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if t.element == nil {
		return
	}
	if next := t.element.Next(); next != nil && t.element == q.tickets.Front() {
		close(next.Value.(*arrivalTicket).reachedFront)
	}
	q.tickets.Remove(t.element)
	t.element = nil
}

// holdDuringUpload calls upload and returns the ticket that the request has afterwards. A request whose
// upload exceeds uploadHoldTimeout arrives with the end of its body.
func (t *arrivalTicket) holdDuringUpload(upload func()) *arrivalTicket {
	timer := time.AfterFunc(uploadHoldTimeout, t.leaveQueue)
	upload()
	if timer.Stop() {
		return t
	}
	return t.queue.takeTicket()
}
