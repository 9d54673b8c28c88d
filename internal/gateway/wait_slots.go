package gateway

import (
	"net/http"
	"sync"

	"github.com/lorvane/quorate/internal/gateway/api"
)

var errNoWaitSlot = api.NewProblem(http.StatusTooManyRequests, api.CodeOverloaded,
	"too many HTTP/1.1 requests wait for a claim; use HTTP/2, a shorter wait, or a higher limit of open files for the gateway")

// Bulk requests leave one part in liveSlotDivisor of the wait slots free, however many of the others live requests hold.
const liveSlotDivisor = 4

// waitSlots bounds the HTTP/1.1 requests that wait for a claim, each of which occupies a connection for seconds.
type waitSlots struct {
	mutex               sync.Mutex
	usedCount, maxCount int
}

// newWaitSlots leaves an eighth of maxConnectionCount to refusals, other reads and the feeds.
func newWaitSlots(maxConnectionCount int) *waitSlots {
	return &waitSlots{maxCount: maxConnectionCount * 7 / 8}
}

func (w *waitSlots) tryAcquire(isBulk bool) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	limit := w.maxCount
	if isBulk {
		limit -= w.maxCount / liveSlotDivisor
	}
	if w.usedCount >= limit {
		return false
	}
	w.usedCount++
	return true
}

func (w *waitSlots) releaseSlot() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.usedCount--
}

// acquireWaitSlot must follow the read of the body, so that a refusal keeps its connection open.
func (h *handler) acquireWaitSlot(r *request) error {
	if r.ProtoMajor != 1 {
		return nil
	}
	if r.hasWaitSlot = h.waitSlots.tryAcquire(r.options.IsBulk); !r.hasWaitSlot {
		return errNoWaitSlot
	}
	return nil
}

func (h *handler) releaseWaitSlot(r *request) {
	if r.hasWaitSlot {
		h.waitSlots.releaseSlot()
	}
}
