package submission

import (
	"cmp"
	"errors"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/verify"
)

var errDependencyFailed = quorumclient.NewUnavailableError(errors.New("the preceding amendment was not admitted"))

// Package client exports and documents these errors.
var (
	ErrOverloaded  = errors.New("the cluster is overloaded and this submission was not admitted")
	ErrFailedCheck = errors.New("the resolution does not pass the policy")
	ErrForbidden   = errors.New("the token lacks the authority")
)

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
	CodeAlreadyReviewed           = "already_reviewed"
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
	CodeAlreadyReviewed:           "the commit of this claim_id has a review with another answer, and a review is never replaced",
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
