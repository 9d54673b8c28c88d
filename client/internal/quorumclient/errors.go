package quorumclient

import (
	"context"
	"errors"
	"fmt"
)

// Package client exports and documents these errors.
var (
	ErrNotFound                 = errors.New("the claim is unknown")
	ErrPending                  = errors.New("the claim is admitted and not yet decided")
	ErrUnavailable              = errors.New("no quorum answered in time")
	ErrModelsUnavailable  error = refusalError("too few models are available, so new claims are refused")
	ErrCheckpointNotSaved error = refusalError("the client cannot save its verified checkpoint")
	ErrLogConflict        error = refusalError("the nodes' log lacks or contradicts certified records")
	ErrLossAccepted       error = refusalError("the admin has accepted a loss during this request, which may have voided its effect; send it again")
	ErrKeyRevoked               = errors.New("the nodes refuse the client key, which was revoked or never added; get a new one with quorate admin add-client-key")
	ErrGenesisMismatch          = errors.New("cluster.json differs from that of the nodes; restore the file that quorate init wrote")
)

// refusalError matches ErrUnavailable and has a text of its own.
type refusalError string

func (refusalError) Unwrap() error   { return ErrUnavailable }
func (e refusalError) Error() string { return string(e) }

// unavailableError matches both ErrUnavailable and its cause.
type unavailableError struct{ cause error }

func (e unavailableError) Unwrap() []error { return []error{ErrUnavailable, e.cause} }

func (e unavailableError) Error() string {
	if errors.Is(e.cause, context.DeadlineExceeded) {
		return ErrUnavailable.Error()
	}
	return fmt.Sprintf("%v: %v", ErrUnavailable, e.cause)
}

// NewUnavailableError returns an error that matches ErrUnavailable and cause.
func NewUnavailableError(cause error) error {
	if errors.Is(cause, ErrUnavailable) {
		return cause
	}
	return unavailableError{cause}
}

// NewUnknownOutcomeError returns the error of a request that may have taken effect. It matches
// ErrUnavailable, and no refusal that cause matches.
func NewUnknownOutcomeError(cause error) error {
	if errors.Is(cause, ErrUnavailable) {
		return cause
	}
	return refusalError("the request may have taken effect: " + cause.Error())
}

// contextError has the text of a context's cause, but matches only the context's error. The caller
// chooses the cause, which under errgroup.WithContext is the error of another call.
type contextError struct{ err, cause error }

func (e contextError) Unwrap() error { return e.err }
func (e contextError) Error() string { return e.cause.Error() }

// GetContextError requires a context that has ended.
func GetContextError(ctx context.Context) error {
	cause := context.Cause(ctx)
	if _, isForwarded := cause.(contextError); isForwarded { //nolint:errorlint // Only Pending.Wait passes it unwrapped.
		return cause
	}
	return contextError{ctx.Err(), cause}
}
