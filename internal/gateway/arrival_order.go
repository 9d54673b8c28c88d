package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/gateway/api"
)

// uploadHoldTimeout is how long a request whose body is still arriving keeps later requests waiting.
const uploadHoldTimeout = 100 * time.Millisecond

var errUploadOvertaken = api.NewProblem(http.StatusServiceUnavailable, api.CodeUnavailable,
	"another submission of this history passed this one during the upload of its body; if you send this one again, it is ordered after that submission")

// arrivalQueue passes the writing requests of each history to the client in their order of arrival. The history
// of a request is unknown until its token has been read from disk and its body parsed, and those steps take
// varying times. The zero value is an empty queue.
type arrivalQueue struct {
	mutex sync.Mutex
	// unassigned holds the tickets from the oldest one whose history is unknown.
	unassigned []*arrivalTicket
	// histories holds the earlier tickets by original claim ID, each list from the oldest that has not left.
	histories    map[string][]*arrivalTicket
	ticketCount  uint64
	lastDispatch *dispatchRecord
}

// dispatchRecord is an element of the list of tickets that can have overtaken an upload. The queue refers only to the
// tail, so an element is garbage once the uploads that were suspended before it have ended.
type dispatchRecord struct {
	originalID string
	position   uint64
	next       *dispatchRecord
}

// arrivalTicket is the position of one request in an arrivalQueue.
type arrivalTicket struct {
	queue *arrivalQueue
	// position is constant. Each list of the queue is sorted by it, except for a ticket that has reached the front.
	position    uint64
	arrivalTime time.Time
	// suspensionPoint is the queue's lastDispatch when the upload exceeded uploadHoldTimeout.
	suspensionPoint *dispatchRecord
	isUploaded      bool
	// isOriginal is set, before originalID, if the request holds only an original claim. The ledger admits nothing
	// before an original, so it neither overtakes nor is overtaken.
	isOriginal bool
	// isOvertaken is set, before reachedFront is closed, if a dispatchRecord of the history has a higher position.
	isOvertaken bool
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
		q.histories, q.lastDispatch = map[string][]*arrivalTicket{}, &dispatchRecord{}
	}
	q.ticketCount++
	ticket := &arrivalTicket{queue: q, position: q.ticketCount, arrivalTime: time.Now(), reachedFront: make(chan struct{})}
	q.unassigned = append(q.unassigned, ticket)
	return ticket
}

// insertTicket adds t to the sorted range tickets[start:], unless that holds it.
func insertTicket(tickets []*arrivalTicket, start int, t *arrivalTicket) []*arrivalTicket {
	index, exists := slices.BinarySearchFunc(tickets[start:], t, func(a, b *arrivalTicket) int { return cmp.Compare(a.position, b.position) })
	if exists {
		return tickets
	}
	return slices.Insert(tickets, start+index, t)
}

func (q *arrivalQueue) dispatchTicketLocked(t *arrivalTicket) {
	q.recordDispatchLocked(t, t.position)
	close(t.reachedFront)
}

// recordDispatchLocked makes t overtake the suspended tickets of its history that precede position.
func (q *arrivalQueue) recordDispatchLocked(t *arrivalTicket, position uint64) {
	if !t.isOriginal {
		q.lastDispatch.next = &dispatchRecord{originalID: t.originalID, position: position}
		q.lastDispatch = q.lastDispatch.next
	}
}

func (q *arrivalQueue) assignTicketsLocked() {
	for ; len(q.unassigned) > 0 && (q.unassigned[0].hasLeft || q.unassigned[0].originalID != ""); q.unassigned = q.unassigned[1:] {
		if t := q.unassigned[0]; !t.hasLeft {
			q.joinHistoryLocked(t)
		}
	}
}

func (q *arrivalQueue) joinHistoryLocked(t *arrivalTicket) {
	for ; t.suspensionPoint != nil; t.suspensionPoint = t.suspensionPoint.next {
		t.isOvertaken = t.isOvertaken || t.suspensionPoint.position > t.position && t.suspensionPoint.originalID == t.originalID
	}
	tickets := q.histories[t.originalID]
	if q.histories[t.originalID] = insertTicket(tickets, min(1, len(tickets)), t); len(tickets) == 0 {
		q.dispatchTicketLocked(t)
	}
}

// setHistory lets the later requests of other histories pass. claimID must be valid.
func (t *arrivalTicket) setHistory(claimID string) { t.setOriginalID(claim.GetOriginalID(claimID)) }

func (t *arrivalTicket) setOriginalID(originalID string) {
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	t.originalID = originalID
	t.queue.assignTicketsLocked()
}

// waitForHistories returns when each existing ticket has a history, has left or is suspended.
func (q *arrivalQueue) waitForHistories() {
	const barrierID = "~" // No claim has this ID.
	barrier := q.takeTicket()
	defer barrier.leaveQueue()
	barrier.setOriginalID(barrierID)
	<-barrier.reachedFront
}

// overtakeSuspendedUploads makes t overtake every suspended ticket of its history, whatever its position.
func (t *arrivalTicket) overtakeSuspendedUploads() {
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	t.queue.recordDispatchLocked(t, t.queue.ticketCount+1)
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
			q.dispatchTicketLocked(tickets[next])
		}
	}
	q.assignTicketsLocked()
}

// holdDuringUpload calls upload. Later tickets can pass t from uploadHoldTimeout until the upload ends.
func (t *arrivalTicket) holdDuringUpload(upload func()) {
	defer time.AfterFunc(uploadHoldTimeout, t.suspendHold).Stop()
	upload()
	t.endUpload()
}

func (t *arrivalTicket) suspendHold() {
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !t.isUploaded {
		t.hasLeft, t.suspensionPoint = true, q.lastDispatch
		q.assignTicketsLocked()
	}
}

// endUpload reverts and prevents suspendHold. It is idempotent.
func (t *arrivalTicket) endUpload() {
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !t.isUploaded && t.suspensionPoint != nil {
		t.hasLeft, q.unassigned = false, insertTicket(q.unassigned, 0, t)
	}
	t.isUploaded = true
}
