package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/lorvane/quorate/claim"
)

// uploadHoldTimeout is how long a request whose body is still arriving keeps later requests waiting.
const uploadHoldTimeout = 100 * time.Millisecond

// arrivalQueue passes the writing requests of each history to the client in their order of arrival. The history
// of a request is unknown until its token has been read from disk and its body parsed, and those steps take
// varying times. The zero value is an empty queue.
type arrivalQueue struct {
	mutex sync.Mutex
	// unassigned holds the tickets from the oldest one whose history is unknown.
	unassigned []*arrivalTicket
	// histories holds the earlier tickets by original claim ID, each list from the oldest that has not left.
	histories map[string][]*arrivalTicket
}

// arrivalTicket is the position of one request in an arrivalQueue.
type arrivalTicket struct {
	queue *arrivalQueue
	// originalID is empty while the history is unknown.
	originalID string
	hasLeft    bool
	// reachedFront is closed once no earlier ticket can belong to the same history.
	reachedFront chan struct{}
}

func (q *arrivalQueue) takeTicket() *arrivalTicket {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.histories == nil {
		q.histories = map[string][]*arrivalTicket{}
	}
	ticket := &arrivalTicket{queue: q, reachedFront: make(chan struct{})}
	q.unassigned = append(q.unassigned, ticket)
	return ticket
}

func (q *arrivalQueue) assignTicketsLocked() {
	for ; len(q.unassigned) > 0 && (q.unassigned[0].hasLeft || q.unassigned[0].originalID != ""); q.unassigned = q.unassigned[1:] {
		if t := q.unassigned[0]; !t.hasLeft {
			if q.histories[t.originalID] = append(q.histories[t.originalID], t); len(q.histories[t.originalID]) == 1 {
				close(t.reachedFront)
			}
		}
	}
}

// setHistory lets the later requests of other histories pass. claimID must be valid.
func (t *arrivalTicket) setHistory(claimID string) {
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	t.originalID = claim.GetOriginalID(claimID)
	t.queue.assignTicketsLocked()
}

// leaveQueue is idempotent.
func (t *arrivalTicket) leaveQueue() {
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	t.hasLeft = true
	if tickets := q.histories[t.originalID]; len(tickets) > 0 && tickets[0] == t {
		if next := slices.IndexFunc(tickets, func(other *arrivalTicket) bool { return !other.hasLeft }); next < 0 {
			delete(q.histories, t.originalID)
		} else {
			q.histories[t.originalID] = tickets[next:]
			close(tickets[next].reachedFront)
		}
	}
	q.assignTicketsLocked()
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
