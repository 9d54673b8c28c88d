package client

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/verify"
)

// maxConcurrentHistoryReads bounds the node calls of one page of payments.
const maxConcurrentHistoryReads = 16

// Payment is a change in the total that is owed on a history. The payer transfers OwedCents less what
// it has already paid on ClaimID, so reading a payment twice never pays twice.
type Payment struct {
	// ClaimID is the original claim ID of the history.
	ClaimID           string `json:"claim_id"`
	Sequence          uint64 `json:"sequence"`
	OwedCents         int64  `json:"owed_cents"`
	PreviousOwedCents int64  `json:"previous_owed_cents"`
	// Event is the decision or the resolution that made the change.
	verify.Event
}

// PaymentPage is one step of the payments. The payments of a history appear in order.
type PaymentPage struct {
	Payments []Payment `json:"payments"`
	// Cursor resumes the payments after this page. Cursors of the feed and of the payments are interchangeable.
	Cursor string `json:"cursor"`
}

// ReadPayments returns the payments among the records that ReadFeed returns for the same arguments.
// They are derived from consecutive certified records, so no node can omit one. The end of the log
// is reached when the cursor no longer changes, and WaitFeed waits for more.
func (c *Client) ReadPayments(ctx context.Context, cursor string, limit int) (_ PaymentPage, err error) {
	defer c.guardGeneration()(&err)
	read, err := c.readLogPage(ctx, Period{}, cursor, limit)
	if err != nil {
		return PaymentPage{}, err
	}
	owedByHistory, err := c.readInitialOwedCents(ctx, read.records)
	if err != nil {
		return PaymentPage{}, err
	}
	page := PaymentPage{Cursor: read.cursor}
	for _, proven := range read.records {
		originalID, sequence := proven.getHistoryPosition()
		cents, isSet := proven.entry.GetOwedCents()
		if owed := owedByHistory[originalID]; isSet && cents != *owed {
			page.Payments = append(page.Payments, Payment{
				ClaimID: originalID, Sequence: sequence, OwedCents: cents, PreviousOwedCents: *owed, Event: proven.buildEvent(),
			})
			*owed = cents
		}
	}
	return page, nil
}

// readInitialOwedCents returns, for each history whose total one of records sets, the total before records.
func (c *Client) readInitialOwedCents(ctx context.Context, records []*provenRecord) (map[string]*int64, error) {
	owedByHistory := map[string]*int64{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentHistoryReads)
	for _, proven := range records {
		originalID, sequence := proven.getHistoryPosition()
		_, isSet := proven.entry.GetOwedCents()
		switch owed := new(int64); {
		case sequence == 1:
			owedByHistory[originalID] = owed
		case isSet && owedByHistory[originalID] == nil:
			owedByHistory[originalID] = owed
			reads.Go(func() error {
				return c.visitEarlierRecords(ctx, proven, c.getReadTimeout(ctx), func(earlier *provenRecord) (isDone bool) {
					*owed, isDone = earlier.entry.GetOwedCents()
					return isDone
				})
			})
		}
	}
	return owedByHistory, reads.Wait()
}
