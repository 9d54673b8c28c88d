package batch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// missingVoteDelays holds the delay before each retry of an abort for missing votes. The policy's
// max_attempts does not count such aborts, so this list bounds the model calls for a claim on which
// the models always abstain. A longer outage uses no entry, because it refuses the next attempt.
var missingVoteDelays = []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second, 16 * time.Second}

// finalAbortCodes are the refusals which mean that a claim ID takes no attempt after its abort.
var finalAbortCodes = []string{client.CodeAttemptLimit, client.CodeSuperseded, client.CodeResolved}

// retryAborted follows each abort of current with the next attempt. It leaves the commit, the last
// abort or an error in current.
func (s *submitter) retryAborted(ctx context.Context, current *task) {
	delays := missingVoteDelays
	for current.Result != nil && current.Result.Decision.Outcome == claim.Abort {
		aborted := current.Result
		if aborted.Decision.Attempt == claim.MaxAttempt || s.history.hasLaterAttempt(current) {
			return
		}
		if explanation := aborted.Decision.Explanation; explanation != nil && !explanation.Disagreement {
			if len(delays) == 0 {
				return
			}
			delay.Sleep(ctx, delays[0])
			delays = delays[1:]
		}
		next := *current.Claim
		next.Attempt = aborted.Decision.Attempt + 1
		current.Result, current.Err = s.poster.postWithRetries(ctx, &next, false)
		if conflict, isConflict := errors.AsType[*client.ConflictError](current.Err); isConflict && slices.Contains(finalAbortCodes, conflict.Code) {
			current.Result, current.Err = aborted, nil
			return
		}
	}
}
