package gateway

import (
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/internal/gateway/api"
)

var errNoWaitSlot = api.NewProblem(http.StatusTooManyRequests, api.CodeOverloaded,
	"too many HTTP/1.1 requests wait for a claim; use HTTP/2, a shorter wait, or a higher limit of open files for the gateway")

// newWaitSlots bounds the HTTP/1.1 requests that wait for a claim, each of which occupies a connection for seconds.
// The remaining eighth of maxConnectionCount carries refusals, other reads and the feeds.
func newWaitSlots(maxConnectionCount int) *semaphore.Weighted {
	return semaphore.NewWeighted(int64(maxConnectionCount * 7 / 8))
}

// acquireWaitSlot must follow the read of the body, so that a refusal keeps its connection open.
func (h *handler) acquireWaitSlot(r *request) error {
	if r.ProtoMajor != 1 {
		return nil
	}
	if r.hasWaitSlot = h.waitSlots.TryAcquire(1); !r.hasWaitSlot {
		return errNoWaitSlot
	}
	return nil
}

func (h *handler) releaseWaitSlot(r *request) {
	if r.hasWaitSlot {
		h.waitSlots.Release(1)
	}
}
