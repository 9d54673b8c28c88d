package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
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

// listedHistory describes the rows of one history. Their numbers count all rows from 1.
type listedHistory struct {
	// rowNumbers holds the first valid row of each amendment.
	rowNumbers map[string]int
	// lastInvalidRow is the last invalid row that names the history, or 0.
	lastInvalidRow int
}

func isAmendmentID(id string) bool {
	return claim.GetOriginalID(id) != id && claim.ValidateID(id) == nil
}

// listHistories also returns the number of the last invalid row that may belong to any history, or 0.
func listHistories(rows iter.Seq2[Row, error]) (histories map[string]*listedHistory, lastUnattributedRow int) {
	histories = make(map[string]*listedHistory)
	rowNumber := 0
	for row, err := range rows {
		rowNumber++
		if originalID := claim.GetOriginalID(row.ClaimID); err != nil || row.Err != nil {
			// Submit reports err, after the rows before it.
			originalIDs := row.listPossibleHistories()
			mayLackID := len(originalIDs) == 0 || row.mayLackID && !slices.ContainsFunc(row.possibleIDs, isAmendmentID)
			if mayLackID && (err != nil || !row.isFooter) {
				lastUnattributedRow = rowNumber
			}
			for _, id := range originalIDs {
				if listed := histories[id]; listed != nil {
					listed.lastInvalidRow = rowNumber
				}
			}
		} else if originalID != row.ClaimID {
			if histories[originalID] == nil {
				histories[strings.Clone(originalID)] = &listedHistory{rowNumbers: map[string]int{}}
			}
			rowNumbers := histories[originalID].rowNumbers
			rowNumbers[strings.Clone(row.ClaimID)] = cmp.Or(rowNumbers[row.ClaimID], rowNumber)
		}
	}
	return histories, lastUnattributedRow
}

// findLaterIDs takes the decisions of the history. An amendment that no valid row lists may be that of lastInvalidRow.
func (h *listedHistory) findLaterIDs(results []verify.Result) map[string]string {
	rowNumbers, laterIDs := maps.Clone(h.rowNumbers), map[string]string{}
	var lastID string
	lastRow := 0
	for _, result := range results {
		claimID := result.Decision.ClaimID
		if rowNumber := cmp.Or(h.rowNumbers[claimID], h.lastInvalidRow); claim.GetOriginalID(claimID) != claimID && rowNumber >= lastRow {
			lastID, lastRow = claimID, rowNumber
		}
		delete(rowNumbers, claimID)
	}
	for claimID, rowNumber := range rowNumbers {
		if rowNumber < lastRow {
			laterIDs[claimID] = lastID
		}
	}
	return laterIDs
}

// FindOvertakenAmendments maps each amendment of rows that its history lacks to a later amendment of rows that the history has.
// It finds none with a token that cannot read.
func FindOvertakenAmendments(ctx context.Context, readHistory HistoryReader, rows iter.Seq2[Row, error], retryTimeout time.Duration) (map[string]string, error) {
	histories, lastUnattributedRow := listHistories(rows)
	var mutex sync.Mutex
	laterIDs, sendWithRetries := make(map[string]string), NewRetrier(retryTimeout)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentHistoryReads)
	for originalID, listed := range histories {
		listed.lastInvalidRow = max(listed.lastInvalidRow, lastUnattributedRow)
		if len(listed.rowNumbers) < 2 && listed.lastInvalidRow == 0 || ctx.Err() != nil {
			continue
		}
		reads.Go(func() error {
			var results []verify.Result
			err := sendWithRetries(ctx, func(ctx context.Context) (err error) {
				if results, err = readHistory(ctx, originalID); errors.Is(err, client.ErrNotFound) {
					return nil
				}
				return err
			})
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(laterIDs, listed.findLaterIDs(results))
			return err
		})
	}
	if err := reads.Wait(); !errors.Is(err, client.ErrForbidden) {
		return laterIDs, err
	}
	return laterIDs, nil
}

func newOvertakenError(laterID string) error {
	return fmt.Errorf("%s is already decided, and a later row has that ID or is invalid, so this amendment might replace it; correct the invalid rows, remove this one, or submit it alone if it is the newer one", laterID)
}

// orderCheck reports an inversion that FindOvertakenAmendments could not prevent, because a pipe stays open or the token cannot read.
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
