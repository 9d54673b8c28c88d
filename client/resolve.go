package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// Resolve records a person's answer to a claim, and returns the certified resolution. To settle the
// history's newest record, subject is nil. To overturn a final commit or a resolution,
// request.ClaimID is an unused amendment ID, and subject is the claim with that ID.
//
// A repeated call returns the same record. The errors are *claim.FieldError, *ConflictError,
// ErrFailedCheck, ErrForbidden, ErrNotFound and, if ctx ends first, ErrUnavailable.
func (c *Client) Resolve(ctx context.Context, request record.ResolutionRequest, subject *claim.Claim) (_ *verify.Event, err error) {
	defer c.guardGeneration()(&err)
	if err := request.Validate(); err != nil {
		return nil, err
	}
	var encodedClaim []byte
	if subject != nil {
		subject = subject.WithDefaultAttempt()
		if err := subject.Validate(); err != nil {
			return nil, err
		}
		if subject.ID != request.ClaimID {
			return nil, &claim.FieldError{Field: "claim.claim_id", Problem: fmt.Sprintf("must be %q, the ID of the resolution", request.ClaimID)}
		}
		encodedClaim = subject.Encode()
	}
	recordIndex, err := c.findSubmitter(request.ClaimID).SubmitResolution(ctx, request.ClaimID, request.Encode(), encodedClaim)
	if conflict, isConflict := errors.AsType[*ConflictError](err); isConflict && conflict.Code == CodeRulesInactive && request.AllowDecrease {
		// Rules version 2 allows every decrease, and rejects the member.
		request.AllowDecrease = false
		return c.Resolve(ctx, request, subject)
	}
	if err != nil {
		return nil, err
	}
	proven, err := c.findCommittee(request.ClaimID).FetchRecord(ctx, recordIndex)
	if err != nil {
		return nil, quorumclient.NewUnknownOutcomeError(err)
	}
	event := new(proven.BuildEvent())
	if err := confirmNote(ctx, c.findCommittee(request.ClaimID), event, request.Note); err != nil {
		return nil, err
	}
	return event, nil
}
