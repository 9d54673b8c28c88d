package gateway

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
)

// retryReadSize is the reservation for one abort with its claim.
const retryReadSize = 2 + claim.MaxRetryBytes/readUnitBytes

// retryAborts takes no arrival ticket, because the ledger refuses a retry behind any later submission of its history.
func (h *handler) retryAborts(r *request) (any, error) {
	// The response lists the review queue. It holds no claim, so the audit scope is not needed.
	if err := r.requireScope(deployment.ScopeRead); err != nil {
		return nil, err
	}
	limit, err := r.getInteger("limit", client.MaxRetryCount, 1, client.MaxRetryCount)
	if err != nil {
		return nil, err
	}
	if err := r.reserveReadCapacity(limit * retryReadSize); err != nil {
		return nil, err
	}
	h.setReadDeadline(r, r.receiveTime.Add(api.MaxEffectiveWait))
	ctx, cancel := h.limitWait(client.WithAuthorization(r.Context(), h.newTokenCheck(r)), r.receiveTime.Add(api.MaxEffectiveWait))
	defer cancel()
	return h.client.RetryAborts(ctx, r.query.Get("after"), limit)
}
