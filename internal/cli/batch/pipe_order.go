package batch

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/lorvane/quorate/claim"
)

const (
	// A pipe may never end, so a look-ahead reads it for at most maxLookAheadDuration, and holds at most maxLookAheadBytes.
	maxLookAheadDuration, maxLookAheadBytes = 2 * time.Second, 128 << 20
	// rowOverheadBytes estimates the memory of a row without its narrative.
	rowOverheadBytes = 1024
)

// rowResult is one element of a sequence of rows.
type rowResult struct {
	row Row
	err error
}

// RefuseOvertakenAmendments is FindOvertakenAmendments for rows that can be read only once. It reads ahead once, from the first amendment,
// and checks those rows only if they end the input. The histories of an open pipe stay pending, and a wait for them would stall it.
func RefuseOvertakenAmendments(ctx context.Context, readHistory HistoryReader, rows iter.Seq2[Row, error], retryTimeout time.Duration) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan rowResult)
		// Nothing waits for this goroutine, because a read of standard input cannot be interrupted.
		go sendRows(ctx, rows, results)
		hasReadAhead := false
		for first := range results {
			held, hasEnded := []rowResult{first}, false
			if !hasReadAhead && claim.GetOriginalID(first.row.ClaimID) != first.row.ClaimID {
				hasReadAhead = true
				held, hasEnded = appendLookAhead(held, results)
			}
			if hasEnded {
				if err := markOvertakenRows(ctx, readHistory, held, retryTimeout); err != nil {
					yield(Row{}, fmt.Errorf("read the histories that have several amendments in the input: %w", err))
					return
				}
			}
			for _, next := range held {
				if !yield(next.row, next.err) {
					return
				}
			}
		}
	}
}

func sendRows(ctx context.Context, rows iter.Seq2[Row, error], results chan<- rowResult) {
	defer close(results)
	for row, err := range rows {
		select {
		case results <- rowResult{row, err}:
		case <-ctx.Done():
			return
		}
	}
}

func appendLookAhead(held []rowResult, results <-chan rowResult) (_ []rowResult, hasEnded bool) {
	timeout := time.After(maxLookAheadDuration)
	for byteCount := 0; byteCount < maxLookAheadBytes; byteCount += rowOverheadBytes {
		select {
		case next, isOpen := <-results:
			if !isOpen {
				return held, true
			}
			if held = append(held, next); next.row.Claim != nil {
				byteCount += len(next.row.Claim.Narrative)
			}
		case <-timeout:
			return held, false
		}
	}
	return held, false
}

func markOvertakenRows(ctx context.Context, readHistory HistoryReader, held []rowResult, retryTimeout time.Duration) error {
	laterIDs, err := FindOvertakenAmendments(ctx, readHistory, func(yield func(Row, error) bool) {
		for _, next := range held {
			if !yield(next.row, next.err) {
				return
			}
		}
	}, retryTimeout)
	for index := range held {
		if row := &held[index].row; row.Err == nil && laterIDs[row.ClaimID] != "" {
			// Submit skips the rest of the history, as after any other invalid row.
			row.Claim, row.Err, row.possibleIDs = nil, newOvertakenError(laterIDs[row.ClaimID]), []string{row.ClaimID}
		}
	}
	return err
}
