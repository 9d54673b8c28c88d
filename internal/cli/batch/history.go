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
}

// appendTask returns the predecessor of next in its history, or nil.
func (h *historyTable) appendTask(next *task) *task {
	if next.ClaimID == "" {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	originalID := claim.GetOriginalID(next.ClaimID)
	predecessor := h.tails[originalID]
	if h.tails[originalID] = next; predecessor != nil {
		predecessor.successor = next
	}
	return predecessor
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

// hasLaterAttempt reports whether the next row of the history of current has the same claim ID.
func (h *historyTable) hasLaterAttempt(current *task) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return current.successor != nil && current.successor.ClaimID == current.ClaimID
}

// releaseTask removes the history of finished, unless it has a later or a failed row.
func (h *historyTable) releaseTask(finished *task) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if originalID := claim.GetOriginalID(finished.ClaimID); h.tails[originalID] == finished && finished.failedLocation == "" {
		delete(h.tails, originalID)
	}
}
