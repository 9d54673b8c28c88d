package client

import (
	"context"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/client/internal/submission"
)

// SubmitOptions are the conditions for the admission of a claim. They are no part of its content, so a repeat may
// have other options. The zero value submits a live claim that follows whatever its history holds.
//
// IsBulk limits the claim to the capacity that live claims leave. PredecessorID names a claim of the same history
// that must be admitted first.
type SubmitOptions = submission.SubmitOptions

// WithSubmitOptions returns a context under which claims are submitted with options. In SubmitAmendments,
// PredecessorID applies to the first amendment.
func WithSubmitOptions(ctx context.Context, options SubmitOptions) context.Context {
	return submission.WithSubmitOptions(ctx, options)
}

// GetSubmitOptions returns the argument of WithSubmitOptions, or the zero value.
func GetSubmitOptions(ctx context.Context) SubmitOptions {
	return submission.GetSubmitOptions(ctx)
}

// WithTokenName returns a context under which submissions and resolutions carry tokenName, which
// the log then records as their origin. A gateway passes the name of the caller's bearer token.
func WithTokenName(ctx context.Context, tokenName string) context.Context {
	return submission.WithTokenName(ctx, tokenName)
}

// WithAuthority returns a context under which submissions and resolutions are signed with authority.
// The committee holds a commit that exceeds it, and refuses a resolution with ErrForbidden.
func WithAuthority(ctx context.Context, authority claim.Authority) context.Context {
	return submission.WithAuthority(ctx, authority)
}

// WithAuthorization returns a context whose submissions and resolutions are signed and sent only before
// the expiry that check has last returned. check may block, because it is first called after they have taken
// their positions in their history. It can also be called after ctx has ended.
//
// An error of check ends a submission. One that is already signed gets ErrUnavailable instead of that error.
// The other submissions of its batch keep their positions and are signed again.
func WithAuthorization(ctx context.Context, check func(context.Context) (expiry time.Time, err error)) context.Context {
	return submission.WithAuthorization(ctx, check)
}

// WithElapsedTime returns a context whose reads share one deadline, which is Options.ReadTimeout minus elapsed from now.
// A negative elapsed postpones it, but no single read gets more than Options.ReadTimeout.
func WithElapsedTime(ctx context.Context, elapsed time.Duration) context.Context {
	return quorumclient.WithElapsedTime(ctx, elapsed)
}
