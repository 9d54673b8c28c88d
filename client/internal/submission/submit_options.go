package submission

import (
	"context"
	"fmt"

	"github.com/lorvane/quorate/claim"
)

// SubmitOptions are the conditions for the admission of a claim. They are no part of its content, so a repeat may
// have other options. The zero value submits a live claim that follows whatever its history holds.
type SubmitOptions struct {
	// IsBulk limits the claim to the capacity that live claims leave. It waits for that capacity until its context
	// ends, or gets ErrOverloaded about 8 s before the context's deadline. A live submission behind it in its
	// history makes it live.
	IsBulk bool
	// PredecessorID names a claim of the same history. The amendment is admitted only after that claim, whichever
	// client submits it. If that takes over 5 s, the error is a *ConflictError with CodeUnknownPredecessor.
	PredecessorID string
}

type submitOptionsKey struct{}

// WithSubmitOptions attaches options to the submissions of ctx.
func WithSubmitOptions(ctx context.Context, options SubmitOptions) context.Context {
	return context.WithValue(ctx, submitOptionsKey{}, options)
}

// GetSubmitOptions returns the options of ctx, or the zero value.
func GetSubmitOptions(ctx context.Context) SubmitOptions {
	options, _ := ctx.Value(submitOptionsKey{}).(SubmitOptions)
	return options
}

// Validate returns a *claim.FieldError unless PredecessorID is empty or can precede claimID.
func (o SubmitOptions) Validate(claimID string) error {
	var problem string
	switch originalID := claim.GetOriginalID(claimID); {
	case o.PredecessorID == "":
		return nil
	case claimID == originalID:
		problem = fmt.Sprintf("must be absent, because %s is an original claim", claimID)
	case claim.ValidateID(o.PredecessorID) != nil || claim.GetOriginalID(o.PredecessorID) != originalID || o.PredecessorID == claimID:
		problem = fmt.Sprintf("must be %s or the ID of another of its amendments, got %.200q", originalID, o.PredecessorID)
	default:
		return nil
	}
	return &claim.FieldError{Field: "predecessor", Problem: problem}
}
