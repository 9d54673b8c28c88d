package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/verify"
)

var (
	// ErrNotFound means that a quorum knows no such claim.
	ErrNotFound = errors.New("the claim is unknown")
	// ErrPending means that the claim is admitted and has no decision yet.
	ErrPending = errors.New("the claim is admitted and not yet decided")
	// ErrOverloaded means that the submission was refused before it was signed, or was returned from the
	// admission queue, so this call cannot lead to an admission. Except from Enqueue, which does not wait for
	// the nodes, it also means that no earlier call has had the claim admitted.
	ErrOverloaded = errors.New("the cluster is overloaded and this submission was not admitted")
	// ErrUnavailable means that no proof arrived in time. The outcome of a submission is then
	// unknown, and a retry is safe.
	ErrUnavailable = errors.New("no quorum answered in time")
	// ErrModelsUnavailable means that a new claim was refused before it was signed, because fewer
	// than a quorum of replicas have a model that answers. It also matches ErrUnavailable.
	ErrModelsUnavailable error = refusalError("too few models are available, so new claims are refused")
	// ErrCheckpointNotSaved means that the client cannot write to Options.EpochDirectory. It refuses
	// all calls until it can. The error also matches ErrUnavailable.
	ErrCheckpointNotSaved error = refusalError("the client cannot save its verified checkpoint")
	// ErrKeyRevoked means that the committee does not accept the client's key. A retry cannot succeed.
	ErrKeyRevoked = errors.New("the nodes refuse the client key, which was revoked or never added; get a new one with quorate admin add-client-key")
	// ErrGenesisMismatch means that a quorum of nodes runs with another cluster.json than the client.
	ErrGenesisMismatch = errors.New("cluster.json differs from that of the nodes; restore the file that quorate init wrote")
	// ErrInvalidCursor means that a cursor is malformed, or names records that this cluster's log lacks.
	ErrInvalidCursor = errors.New("the cursor is not from this list in the log of this cluster")
	// ErrFailedCheck means that the checker rejects a resolution. The error's text names the rule.
	ErrFailedCheck = errors.New("the resolution does not pass the policy")
	// ErrForbidden means that the terms or the payout exceed the authority of WithAuthority.
	ErrForbidden = errors.New("the token lacks the authority")
	// ErrDropped means that the claim and the votes of a decision are older than the retention horizon.
	ErrDropped = errors.New("the claim and its votes were dropped at the retention horizon; only the certified record remains")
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

func newUnavailableError(cause error) error {
	if errors.Is(cause, ErrUnavailable) {
		return cause
	}
	return unavailableError{cause}
}

// newUnknownOutcomeError returns the error of a request that may have taken effect. It matches
// ErrUnavailable, and no refusal that cause matches.
func newUnknownOutcomeError(cause error) error {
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

// getContextError requires a context that has ended.
func getContextError(ctx context.Context) error {
	cause := context.Cause(ctx)
	if _, isForwarded := cause.(contextError); isForwarded { //nolint:errorlint // Only Pending.Wait passes it unwrapped.
		return cause
	}
	return contextError{ctx.Err(), cause}
}

// The values of ConflictError.Code.
const (
	CodeContentConflict           = "content_conflict"
	CodeAlreadyCommitted          = "already_committed"
	CodePreviousAttemptNotAborted = "previous_attempt_not_aborted"
	CodeAttemptLimit              = "attempt_limit"
	CodeSuperseded                = "superseded"
	CodeUnknownOriginal           = "unknown_original"
	CodeUnknownPredecessor        = "unknown_predecessor"
	CodeResolved                  = "resolved"
	CodeStaleSequence             = "stale_sequence"
	CodePayoutDecrease            = "payout_decrease"
	CodeRulesInactive             = "rules_inactive"
)

var conflictDescriptions = map[string]string{
	CodeContentConflict:           "this claim_id and attempt were admitted with other content",
	CodeAlreadyCommitted:          "this claim_id has a commit and takes no further attempt; submit an amendment",
	CodePreviousAttemptNotAborted: "attempt is admitted only after the previous attempt of this claim_id has aborted",
	CodeAttemptLimit:              "attempt exceeds the max_attempts of the policy",
	CodeSuperseded:                "the history of this claim_id holds a later amendment",
	CodeUnknownOriginal:           "claim_id amends a claim that is unknown",
	CodeUnknownPredecessor:        "the named predecessor is not admitted; submit it, and then this claim again",
	CodeResolved:                  "this claim_id has a resolution and takes no further attempt; submit an amendment",
	CodeStaleSequence:             "expected_sequence is not the newest sequence of the history, or an attempt is pending; read the history again",
	CodePayoutDecrease:            "the answer lowers the total that is owed; repeat it with allow_decrease, or keep the total",
	CodeRulesInactive:             "an amendment, a retry, an action, a token's payout limit, and a claim from a token that cannot submit all need rules version 3; run quorate admin activate-rules",
}

// ConflictError is a proven refusal of a submission.
type ConflictError struct {
	Code string
	// Detail, if the committee gave one, is more specific than the description of Code.
	Detail string
	// Standing is the decision that the submission conflicts with, if there is one.
	Standing *verify.Result
}

func (e *ConflictError) Error() string {
	return e.Code + ": " + cmp.Or(e.Detail, conflictDescriptions[e.Code])
}

// OverturnError means that a claim ID has no decision, because a person's resolution introduced it.
// It also matches ErrNotFound.
type OverturnError struct{ Resolution *verify.Event }

func (*OverturnError) Unwrap() error { return ErrNotFound }

func (*OverturnError) Error() string {
	return "claim_id belongs to an overturning resolution, so it has no decision and no votes; an export with claims holds its claim"
}
