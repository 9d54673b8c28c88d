package batch

import (
	"sync"

	"github.com/lorvane/quorate/claim"
)

// historyTable maps an original claim ID to the last task of its history. It
// holds only the histories that are in the window or have a failed row.
type historyTable struct {
	mutex sync.Mutex
	tails map[string]*task
	// attempts holds the last task of each attempt in the window.
	attempts map[attemptKey]*task
}

type attemptKey struct {
	claimID string
	attempt int
}

// appendTask returns the predecessor of next in its history, and the task of its previous attempt. Either may be nil.
// An amendment also names that predecessor in its requests.
func (h *historyTable) appendTask(next *task) (predecessor, previousAttempt *task) {
	if next.ClaimID == "" {
		return nil, nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	originalID := claim.GetOriginalID(next.ClaimID)
	predecessor = h.tails[originalID]
	if h.tails[originalID] = next; predecessor != nil {
		predecessor.successor = next
		if predecessor.ClaimID == next.ClaimID {
			next.options.PredecessorID = predecessor.options.PredecessorID
		} else if next.isAmendment() {
			next.options.PredecessorID = predecessor.ClaimID
		}
	}
	if next.Claim != nil {
		next.key = attemptKey{next.ClaimID, next.Claim.Attempt}
		h.attempts[next.key] = next
	}
	return predecessor, h.attempts[attemptKey{next.ClaimID, next.key.attempt - 1}]
}

// listAmendments returns the consecutive tasks from first that hold the first attempt of a valid
// amendment. first must not have closed admitted, so that the others are still waiting.
func (h *historyTable) listAmendments(first *task) (tasks []*task) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for next := first; next != nil && next.Err == nil && next.isAmendment() && next.Claim.Attempt <= 1; next = next.successor {
		tasks = append(tasks, next)
	}
	return tasks
}

// releaseTask removes the history of finished, unless it has a later or a failed row.
func (h *historyTable) releaseTask(finished *task) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.attempts[finished.key] == finished {
		delete(h.attempts, finished.key)
	}
	if originalID := claim.GetOriginalID(finished.ClaimID); h.tails[originalID] == finished && finished.failedLocation == "" {
		delete(h.tails, originalID)
	}
}
