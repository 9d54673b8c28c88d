package batch

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/verify"
)

// An earlier run can have admitted an amendment without the one before it in the file, whose row was then wrong or missing.
// That row would now replace the payout of the later one.

const maxConcurrentHistoryReads = 32

// HistoryReader is the GetDecidedHistory of api.Client. It is repeated after client.ErrPending.
type HistoryReader func(ctx context.Context, claimID string) ([]verify.Result, error)

// FindOvertakenAmendments maps each amendment of rows that its history lacks to a later amendment of rows that the history has.
// It finds none with a token that cannot read.
func FindOvertakenAmendments(ctx context.Context, readHistory HistoryReader, rows iter.Seq2[Row, error], retryTimeout time.Duration) (map[string]string, error) {
	amendmentIDs := make(map[string][]string)
	for row, err := range rows {
		// Submit reports err, after the rows before it.
		claimID := strings.Clone(row.ClaimID)
		if originalID := claim.GetOriginalID(claimID); err == nil && row.Claim != nil && originalID != claimID {
			amendmentIDs[originalID] = append(amendmentIDs[originalID], claimID)
		}
	}
	var mutex sync.Mutex
	laterIDs, sendWithRetries := make(map[string]string), NewRetrier(retryTimeout)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentHistoryReads)
	for originalID, claimIDs := range amendmentIDs {
		if len(claimIDs) < 2 || ctx.Err() != nil {
			continue
		}
		reads.Go(func() error {
			isAdmitted := make(map[string]bool)
			err := sendWithRetries(ctx, func(ctx context.Context) error {
				results, err := readHistory(ctx, originalID)
				for _, result := range results {
					isAdmitted[result.Decision.ClaimID] = true
				}
				if errors.Is(err, client.ErrNotFound) {
					return nil
				}
				return err
			})
			mutex.Lock()
			defer mutex.Unlock()
			newestID, isListed := "", make(map[string]bool)
			firstRows := slices.DeleteFunc(claimIDs, func(claimID string) (isRepeated bool) {
				isRepeated, isListed[claimID] = isListed[claimID], true
				return isRepeated
			})
			for _, claimID := range slices.Backward(firstRows) {
				if isAdmitted[claimID] {
					newestID = claimID
				} else if newestID != "" {
					laterIDs[claimID] = newestID
				}
			}
			return err
		})
	}
	if err := reads.Wait(); !errors.Is(err, client.ErrForbidden) {
		return laterIDs, err
	}
	return laterIDs, nil
}

func newOvertakenError(laterID string) error {
	return fmt.Errorf("the later row of %s is already decided, and this amendment would replace it; remove this row, or submit it alone if it is the newer one", laterID)
}

// orderCheck reports an inversion that FindOvertakenAmendments could not prevent, because the input is a pipe or the token cannot read.
type orderCheck struct {
	isChecked map[string]bool
	// newest maps an original ID to the decision with the highest sequence among the history's amendments so far.
	newest map[string]amendmentPosition
}

type amendmentPosition struct {
	claimID  string
	sequence uint64
}

// checkOutcome takes the outcomes in input order, and fails one that was decided before an earlier row.
func (c *orderCheck) checkOutcome(outcome *Outcome) {
	originalID := claim.GetOriginalID(outcome.ClaimID)
	if outcome.Result == nil || originalID == outcome.ClaimID || c.isChecked[outcome.ClaimID] {
		return
	}
	decided := &outcome.Result.Decision
	c.isChecked[decided.ClaimID] = true
	if earlier := c.newest[originalID]; decided.Sequence < earlier.sequence {
		outcome.Result, outcome.Err = nil, fmt.Errorf("this amendment was decided before %s, which precedes it in the input and may have replaced its payout; check the history", earlier.claimID)
	} else {
		c.newest[claim.GetOriginalID(decided.ClaimID)] = amendmentPosition{decided.ClaimID, decided.Sequence}
	}
}
