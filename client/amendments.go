package client

import (
	"context"

	"github.com/lorvane/quorate/claim"
)

// SubmitAmendments is like calling Submit for each of subjects until the first error, but all of
// them share the consensus round trips. They must be first attempts that amend one original. It
// returns how many were admitted, and the error of the next one. No later one is admitted unless
// that one is, as it may still be after ErrUnavailable.
func (c *Client) SubmitAmendments(ctx context.Context, subjects []*claim.Claim) (admittedCount int, err error) {
	for _, subject := range subjects {
		switch originalID := claim.GetOriginalID(subjects[0].ID); {
		case subject.ID == originalID || claim.GetOriginalID(subject.ID) != originalID:
			return 0, &claim.FieldError{Field: "claim_id", Problem: "every claim must be an amendment of one original"}
		case subject.Attempt > 1:
			return 0, &claim.FieldError{Field: "attempt", Problem: "must be 1; submit a later attempt by itself"}
		}
	}
	if len(subjects) == 0 {
		return 0, nil
	}
	return c.findSubmitter(subjects[0].ID).SubmitAmendments(ctx, subjects)
}
