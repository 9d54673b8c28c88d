package gateway

import (
	"net/http"
	"sync"

	"github.com/lorvane/quorate/internal/gateway/api"
)

var errNoWaitSlot = api.NewProblem(http.StatusTooManyRequests, api.CodeOverloaded,
	"too many HTTP/1.1 requests wait for a claim or a feed; use HTTP/2, a shorter wait, or a higher limit of open files for the gateway")

// Bulk requests leave one part in liveSlotDivisor of the wait slots free, however many of the others live requests hold.
const liveSlotDivisor = 4

// waitSlots bounds the HTTP/1.1 requests that wait for a claim or a feed, each of which occupies a connection for seconds.
type waitSlots struct {
	mutex               sync.Mutex
	usedCount, maxCount int
	// The polls of the feeds have maxPollCount slots of their own, so that no load of claims delays a payer. Further ones count as bulk requests.
	pollCount, maxPollCount int
}

// newWaitSlots leaves an eighth of maxConnectionCount to the feeds, and to refusals and other reads.
func newWaitSlots(maxConnectionCount int) *waitSlots {
	return &waitSlots{maxCount: maxConnectionCount * 7 / 8, maxPollCount: max(1, maxConnectionCount/16)}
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

// acquirePollSlot precedes the wait of r for a feed.
func (w *waitSlots) acquirePollSlot(r *request) (releaseSlot func(), err error) {
	switch {
	case r.ProtoMajor != 1:
		return func() {}, nil
	case w.tryAddPolls(1):
		return func() { w.tryAddPolls(-1) }, nil
	case w.tryAcquire(true):
		return w.releaseSlot, nil
	}
	return nil, errNoWaitSlot
}

func (w *waitSlots) tryAddPolls(count int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.pollCount+count > w.maxPollCount {
		return false
	}
	w.pollCount += count
	return true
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
