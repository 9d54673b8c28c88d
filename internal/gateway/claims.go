package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/verify"
)

// minAdmissionTimeout is the time that a submission has for its admission, however short its wait.
const minAdmissionTimeout = 9 * time.Second

// bulkAdmissionTimeout is independent of the wait. Bulk requests form one queue, whose front a request with a shorter timeout would never reach.
const bulkAdmissionTimeout = 25 * time.Second

func (h *handler) submitClaim(r *request) (any, error) {
	wait, err := r.getWait(api.DefaultWait)
	if err != nil {
		return nil, err
	}
	subject, err := r.readClaim()
	if err != nil {
		return nil, err
	}
	if err := h.acquireWaitSlot(r); err != nil {
		return nil, err
	}
	if err := h.assignHistory(r, describeClaims(subject)); err != nil {
		return nil, err
	}
	start := r.receiveTime
	h.metrics.waitingSubmissions.Inc()
	defer h.metrics.waitingSubmissions.Dec()

	admissionContext, cancelAdmission, err := r.beginAdmission()
	if err != nil {
		return nil, err
	}
	defer cancelAdmission()
	pending, err := h.client.Submit(admissionContext, subject)
	if err != nil {
		return nil, r.redactConflict(err)
	}
	h.metrics.admissionDuration.Observe(time.Since(start).Seconds())
	h.leaveBacklog(r)

	waitContext, cancelWait := h.limitWait(r.Context(), start.Add(wait))
	defer cancelWait()
	result, err := pending.Wait(waitContext)
	h.observeSubmission(subject, pending, start, err == nil)
	if errors.Is(err, client.ErrLossAccepted) {
		return nil, err
	} else if err != nil {
		return newPendingResponse(subject.ID), nil //nolint:nilerr // The admission is proven, whatever ended the wait.
	}
	return r.redactResult(result), nil
}

func serveClaimRead[Body any](read func(ctx context.Context, claimID string) (Body, error)) func(*request) (any, error) {
	return func(r *request) (any, error) {
		claimID := r.PathValue("id")
		body, err := read(r.Context(), claimID)
		if errors.Is(err, client.ErrPending) {
			return newPendingResponse(claimID), nil
		}
		return body, err
	}
}

// readClaimRecord returns the result of a claim ID, or the overturning resolution that introduced it.
func (h *handler) readClaimRecord(r *request) (any, error) {
	wait, err := r.getWait(0)
	if err != nil {
		return nil, err
	}
	h.setReadDeadline(r, r.receiveTime.Add(wait))
	return serveClaimRead(func(ctx context.Context, claimID string) (any, error) {
		if wait > 0 {
			if err := h.acquireWaitSlot(r); err != nil {
				return nil, err
			}
			h.leaveBacklog(r)
			waitContext, cancel := h.limitWait(ctx, r.receiveTime.Add(wait))
			defer cancel()
			result, err := h.client.WaitFinalized(waitContext, claimID)
			// A wait that ends before the first read leaves that read its own timeout.
			if !errors.Is(err, client.ErrUnavailable) || waitContext.Err() == nil {
				return unwrapOverturn(result, err)
			}
		}
		return unwrapOverturn(h.client.Get(ctx, claimID))
	})(r)
}

func unwrapOverturn(result *verify.Result, err error) (any, error) {
	if overturn, isOverturn := errors.AsType[*client.OverturnError](err); isOverturn {
		return overturn.Resolution, nil
	}
	return result, err
}

func (h *handler) readAudit(r *request) (any, error) {
	attempt, err := r.getInteger("attempt", 0, 1, claim.MaxAttempt)
	if err != nil {
		return nil, err
	}
	return serveClaimRead(func(ctx context.Context, claimID string) (bundle *verify.AuditBundle, err error) {
		if err := r.reserveReadCapacity(auditReadSize); err != nil {
			return nil, err
		}
		if attempt == 0 {
			bundle, err = h.client.GetAudit(ctx, claimID)
		} else {
			bundle, err = h.client.GetAttemptAudit(ctx, claimID, attempt)
		}
		// The votes sign the history context, so a bundle without that resolution would not verify.
		if scopeErr := r.requireScope(deployment.ScopeRead); err == nil && scopeErr != nil && bundle.History.Resolution != nil {
			return nil, fmt.Errorf("%w, and the bundle holds an earlier resolution", scopeErr)
		}
		r.narrativeIDs = []string{claimID}
		return bundle, err
	})(r)
}

func newPendingResponse(claimID string) *api.PendingResponse {
	return &api.PendingResponse{Status: "pending", ClaimID: claimID}
}
