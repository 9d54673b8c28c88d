package client

import (
	"errors"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/client/internal/submission"
	"github.com/lorvane/quorate/verify"
)

var (
	// ErrNotFound means that a quorum knows no such claim.
	ErrNotFound = quorumclient.ErrNotFound
	// ErrPending means that the claim is admitted and has no decision yet.
	ErrPending = quorumclient.ErrPending
	// ErrOverloaded means that the submission was refused before it was signed, or was rejected from the
	// admission queue, so this call cannot lead to an admission. Except from Enqueue, which does not wait for
	// the nodes, it also means that no earlier call has had the claim admitted.
	ErrOverloaded = submission.ErrOverloaded
	// ErrUnavailable means that no proof arrived in time. The outcome of a submission is then
	// unknown, and a retry is safe.
	ErrUnavailable = quorumclient.ErrUnavailable
	// ErrModelsUnavailable means that a new claim was refused before it was signed, because fewer
	// than a quorum of replicas have a model that answers. It also matches ErrUnavailable.
	ErrModelsUnavailable = quorumclient.ErrModelsUnavailable
	// ErrCheckpointNotSaved means that the client cannot write to Options.EpochDirectory. It refuses
	// all calls until it can. The error also matches ErrUnavailable.
	ErrCheckpointNotSaved = quorumclient.ErrCheckpointNotSaved
	// ErrKeyRevoked means that the committee does not accept the client's key. A retry cannot succeed.
	ErrKeyRevoked = quorumclient.ErrKeyRevoked
	// ErrGenesisMismatch means that a quorum of nodes runs with another cluster.json than the client.
	ErrGenesisMismatch = quorumclient.ErrGenesisMismatch
	// ErrInvalidCursor means that a cursor is malformed, or names records that this cluster's log lacks.
	ErrInvalidCursor = errors.New("the cursor is not from this list in the log of this cluster")
	// ErrFailedCheck means that the checker rejects a resolution. The error's text names the rule.
	ErrFailedCheck = submission.ErrFailedCheck
	// ErrForbidden means that the terms or the payout exceed the authority of WithAuthority.
	ErrForbidden = submission.ErrForbidden
	// ErrDropped means that the claim and the votes of a decision are older than the retention horizon.
	ErrDropped = quorumclient.ErrDropped
	// ErrLost means that neither the nodes nor the archive have the text or a vote of a record, as after the loss of all
	// disks. It also matches ErrDropped.
	ErrLost = quorumclient.ErrEvidenceLost
	// ErrErased means that the admin has erased the history of a claim. It also matches ErrDropped.
	ErrErased error = erasedError{}
	// ErrLogConflict means that the nodes have halted, because their log lacks or contradicts certified
	// records. It lasts until the operator supplies those records or the admin accepts their loss.
	// An error that matches it also matches ErrUnavailable.
	ErrLogConflict = quorumclient.ErrLogConflict
	// ErrLossAccepted means that the admin accepted a loss while the call was in progress, so its records or
	// its admission may be void. Repeat the call, or submit the claim again. It also matches ErrUnavailable.
	ErrLossAccepted = quorumclient.ErrLossAccepted
)

// The values of ConflictError.Code.
const (
	CodeContentConflict           = submission.CodeContentConflict
	CodeAlreadyCommitted          = submission.CodeAlreadyCommitted
	CodePreviousAttemptNotAborted = submission.CodePreviousAttemptNotAborted
	CodeAttemptLimit              = submission.CodeAttemptLimit
	CodeSuperseded                = submission.CodeSuperseded
	CodeUnknownOriginal           = submission.CodeUnknownOriginal
	CodeUnknownPredecessor        = submission.CodeUnknownPredecessor
	CodeResolved                  = submission.CodeResolved
	CodeStaleSequence             = submission.CodeStaleSequence
	CodePayoutDecrease            = submission.CodePayoutDecrease
	CodeAlreadyReviewed           = submission.CodeAlreadyReviewed
	CodeRulesInactive             = submission.CodeRulesInactive
)

// ConflictError is a proven refusal of a submission. Its Detail, if the committee gave one, is more specific than
// the description of its Code. Its Standing is the decision that the submission conflicts with, if there is one.
type ConflictError = submission.ConflictError

// OverturnError means that a claim ID has no decision, because a person's resolution introduced it.
// It also matches ErrNotFound.
type OverturnError struct{ Resolution *verify.Event }

func (*OverturnError) Unwrap() error { return ErrNotFound }

func (*OverturnError) Error() string {
	return "claim_id belongs to an overturning resolution, so it has no decision and no votes; an export with claims holds its claim"
}
