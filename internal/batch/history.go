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
	h.tails[originalID] = next
	return predecessor
}

// releaseTask removes the history of finished, unless it has a later or a failed row.
func (h *historyTable) releaseTask(finished *task) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if originalID := claim.GetOriginalID(finished.ClaimID); h.tails[originalID] == finished && finished.failedLocation == "" {
		delete(h.tails, originalID)
	}
}
