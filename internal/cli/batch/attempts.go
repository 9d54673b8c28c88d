package batch

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// missingVoteDelays holds the delay before each retry of an abort for missing votes. The policy's
// max_attempts does not count such aborts, so this list bounds the model calls for a claim on which
// the models always abstain. A longer outage uses no entry, because it refuses the next attempt.
var missingVoteDelays = []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second, 16 * time.Second}

// finalAbortCodes are the refusals which mean that a claim ID takes no attempt with the same content after its abort.
var finalAbortCodes = []string{client.CodeAttemptLimit, client.CodeSuperseded, client.CodeResolved, client.CodeContentConflict, client.CodeAlreadyCommitted}

// FindLastAttempts returns the highest attempt in rows of each claim ID that has one above 1. A retry of an earlier
// row would use up that attempt with the earlier content. A row that is invalid, or conflicts with another, may be any attempt.
func FindLastAttempts(rows iter.Seq2[Row, error]) (map[string]int, error) {
	lastAttempts, digests := make(map[string]int), make(map[attemptKey]claim.Digest)
	for row, err := range rows {
		switch {
		case err != nil:
			return nil, err
		case row.Err != nil:
			for _, id := range row.possibleIDs {
				if id = strings.TrimSpace(id); claim.ValidateID(id) == nil {
					lastAttempts[strings.Clone(id)] = claim.MaxAttempt
				}
			}
		default:
			key, facts := attemptKey{row.ClaimID, row.Claim.Attempt}, row.Claim.GetFacts()
			earlier, isRepeated := digests[key]
			if digests[key] = facts.ComputeDigest(); isRepeated && digests[key] != earlier {
				lastAttempts[row.ClaimID] = claim.MaxAttempt
			} else if key.attempt > max(1, lastAttempts[row.ClaimID]) {
				lastAttempts[row.ClaimID] = key.attempt
			}
		}
	}
	return lastAttempts, nil
}

// retryAborted follows each abort of current with the next attempt. It leaves the commit, the last
// abort or an error in current.
func (s *submitter) retryAborted(ctx context.Context, current *task) {
	delays, wasDecided := missingVoteDelays, true
	for current.Result != nil && current.Result.Decision.Outcome == claim.Abort {
		aborted := current.Result
		if aborted.Decision.Attempt == claim.MaxAttempt || s.lastAttempts[current.ClaimID] > current.Claim.Attempt {
			return
		}
		// The aborts of an earlier run use no entry. wasDecided guards against a local clock that is ahead.
		isOfEarlierRun := wasDecided && aborted.Decision.Time.Before(s.startTime)
		if explanation := aborted.Decision.Explanation; explanation != nil && !explanation.Disagreement && !isOfEarlierRun {
			if len(delays) == 0 {
				return
			}
			delay.Sleep(ctx, delays[0])
			delays = delays[1:]
		}
		next := *current.Claim
		next.Attempt = aborted.Decision.Attempt + 1
		current.Result, current.Err = s.poster.postWithRetries(ctx, &next, true)
		if wasDecided = current.Result != nil; !wasDecided && current.Err == nil {
			current.Result, current.Err = s.poster.postWithRetries(ctx, &next, false)
		}
		if conflict, isConflict := errors.AsType[*client.ConflictError](current.Err); isConflict && slices.Contains(finalAbortCodes, conflict.Code) {
			current.Result, current.Err = aborted, nil
			return
		}
	}
}
