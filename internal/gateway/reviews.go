package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/verify"
)

const (
	maxReviewBytes = 1 << 10
	// bundleReadSize covers an audit bundle without its replies.
	bundleReadSize = 100
)

var errReviewTooLarge = &claim.FieldError{Field: "review", Problem: "must have at most 1024 bytes"}

func (h *handler) readBlindClaim(r *request) (any, error) {
	if isErasureOnly, err := r.getBoolean("erasure_only"); err != nil {
		return nil, err
	} else if isErasureOnly {
		return noContent{}, h.checkErasure(r.Context(), r.PathValue("id"))
	}
	return serveClaimRead(func(ctx context.Context, claimID string) (*client.BlindClaim, error) {
		if err := r.reserveReadCapacity(bundleReadSize); err != nil {
			return nil, err
		}
		r.narrativeIDs = []string{claimID}
		return h.client.GetBlindClaim(ctx, claimID)
	})(r)
}

// checkErasure returns client.ErrErased if the history of claimID is erased. It returns nil for an unknown or undecided
// claimID too, because the scope review must not show the state of a claim.
func (h *handler) checkErasure(ctx context.Context, claimID string) error {
	state, err := h.client.GetRetentionState(ctx, claimID)
	switch {
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrPending):
		return nil
	case state.Erasure != nil:
		return client.ErrErased
	}
	return err
}

func (h *handler) submitReview(r *request) (any, error) {
	event, err := h.recordReview(r)
	if _, isInvalid := errors.AsType[*claim.FieldError](err); isInvalid {
		problem := api.ConvertError(err)
		problem.Code = api.CodeInvalidReview
		return nil, problem
	}
	if err == nil && !slices.Contains(r.token.Scopes, deployment.ScopeRead) {
		return api.ReviewReceipt{ClaimID: event.Record.Review.ClaimID}, nil
	}
	return event, err
}

func (h *handler) recordReview(r *request) (*verify.Event, error) {
	body, err := r.readBody(maxReviewBytes, errReviewTooLarge)
	// A review has no position in its history.
	r.ticket.leaveQueue()
	if err != nil {
		return nil, err
	}
	answer, err := api.ParseReview(body)
	if err := cmp.Or(claim.ValidateID(r.PathValue("id")), err); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithDeadline(r.Context(), r.receiveTime.Add(minAdmissionTimeout))
	defer cancel()
	return h.client.SubmitReview(ctx, r.PathValue("id"), answer)
}

func (h *handler) readTimeline(r *request) (any, error) {
	attempt, err := r.getInteger("attempt", 0, 1, claim.MaxAttempt)
	if err != nil {
		return nil, err
	}
	return serveClaimRead(func(ctx context.Context, claimID string) (*client.Timeline, error) {
		if err := r.reserveReadCapacity(bundleReadSize); err != nil {
			return nil, err
		}
		return h.client.GetTimeline(ctx, claimID, attempt)
	})(r)
}
