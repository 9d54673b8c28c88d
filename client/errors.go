package client

import (
	"errors"
	"fmt"

	"github.com/lorvane/quorate/verify"
)

var (
	// ErrNotFound means that a quorum knows no such claim.
	ErrNotFound = errors.New("the claim is unknown")
	// ErrPending means that the claim is admitted and has no decision yet.
	ErrPending = errors.New("the claim is admitted and not yet decided")
	// ErrOverloaded means that the submission was refused before it was signed, so this call
	// cannot lead to an admission.
	ErrOverloaded = errors.New("the cluster is overloaded and this submission was not admitted")
	// ErrUnavailable means that no proof arrived in time. The outcome of a submission is then
	// unknown, and a retry is safe.
	ErrUnavailable = errors.New("no quorum answered in time")
	// ErrInvalidCursor means that a cursor did not come from this cluster's feed.
	ErrInvalidCursor = errors.New("the cursor is not from the feed of this cluster")
)

func newUnavailableError(cause error) error {
	if errors.Is(cause, ErrUnavailable) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, cause)
}

// The values of ConflictError.Code.
const (
	CodeContentConflict           = "content_conflict"
	CodeAlreadyCommitted          = "already_committed"
	CodePreviousAttemptNotAborted = "previous_attempt_not_aborted"
	CodeAttemptLimit              = "attempt_limit"
	CodeSuperseded                = "superseded"
	CodeUnknownOriginal           = "unknown_original"
	CodeResolved                  = "resolved"
	CodeStaleSequence             = "stale_sequence"
)

var conflictDescriptions = map[string]string{
	CodeContentConflict:           "this claim_id and attempt were admitted with other content",
	CodeAlreadyCommitted:          "this claim_id has a commit and takes no further attempt; submit an amendment",
	CodePreviousAttemptNotAborted: "attempt is admitted only after the previous attempt of this claim_id has aborted",
	CodeAttemptLimit:              "attempt exceeds the max_attempts of the policy",
	CodeSuperseded:                "the history of this claim_id holds a later amendment",
	CodeUnknownOriginal:           "claim_id amends a claim that is unknown",
	CodeResolved:                  "this claim_id has a resolution and takes no further attempt; submit an amendment",
	CodeStaleSequence:             "expected_sequence is not the newest sequence of the history, or an attempt is pending; read the history again",
}

// ConflictError is a proven refusal of a submission.
type ConflictError struct {
	Code string
	// Standing is the decision that the submission conflicts with, if there is one.
	Standing *verify.Result
}

func (e *ConflictError) Error() string {
	return e.Code + ": " + conflictDescriptions[e.Code]
}
