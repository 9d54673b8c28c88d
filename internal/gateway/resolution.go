package gateway

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// maxResolutionBytes leaves space for a claim and for a note in which every character is escaped.
const maxResolutionBytes = 2 * claim.MaxBytes

var errResolutionTooLarge = fmt.Errorf("resolution exceeds %d bytes: either its note exceeds %d bytes, or its %w", maxResolutionBytes, record.MaxNoteBytes, claim.ErrTooLarge)

func (h *handler) resolveClaim(r *request) (any, error) {
	event, err := h.submitResolution(r)
	if _, isInvalid := errors.AsType[*claim.FieldError](err); isInvalid {
		problem := api.ConvertError(err)
		problem.Code = api.CodeInvalidResolution
		return nil, problem
	}
	// The committee answers an equal request of another token with that token's record.
	if err == nil && event.Record.Resolution.Submitter.TokenName != r.token.Name && r.requireScope(deployment.ScopeRead) != nil {
		return nil, &client.ConflictError{Code: client.CodeStaleSequence}
	}
	return event, err
}

func (h *handler) submitResolution(r *request) (*verify.Event, error) {
	body, err := r.readBody(maxResolutionBytes, errResolutionTooLarge)
	if err != nil {
		return nil, err
	}
	resolution, subject, err := api.ParseResolution(r.PathValue("id"), body)
	if err := cmp.Or(err, claim.ValidateID(resolution.ClaimID)); err != nil {
		return nil, err
	}
	if err := h.assignHistory(r, describeResolution(resolution.ClaimID)); err != nil {
		return nil, err
	}
	ctx, cancel, err := r.beginAdmission()
	if err != nil {
		return nil, err
	}
	defer cancel()
	return h.client.Resolve(ctx, resolution, subject)
}
