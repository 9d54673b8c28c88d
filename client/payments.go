package client

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/record"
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
	// Event is the decision, the finalization or the resolution that made the change.
	verify.Event
}

// PaymentPage is one step of the payments. The payments of a history appear in order.
type PaymentPage struct {
	Payments []Payment `json:"payments"`
	// Cursor resumes the payments after this page. Cursors of the feed and of the payments are interchangeable.
	Cursor string `json:"cursor"`
	// Complete means that Cursor has reached what was the end of the log at the call, so a payer can now pay.
	Complete bool `json:"complete"`
}

// ReadPayments returns the payments among the records that ReadFeed returns for the same arguments, or among
// a prefix of them if the read timeout ends first.
// They are derived from consecutive certified records, so no node can omit one. After a page
// that is Complete, WaitFeed waits for more. If the cluster has an archive, the log
// ends with the last archived record, and the call waits up to 2 s for a certified record to be archived.
// It returns ErrUnavailable while the archive may end before a payment that was already shown, as between a restore and the takeover.
func (c *Client) ReadPayments(ctx context.Context, cursor string, limit int) (PaymentPage, error) {
	return c.readTotalChanges(ctx, cursor, limit, record.Entry.GetOwedCents)
}

// RecordPaymentsCursor takes a payer's cursor during an outage, so that a restore refuses to void the payments before it.
// ReadPayments does that itself. It ignores a malformed cursor.
func (c *Client) RecordPaymentsCursor(cursor string) {
	positions, _ := c.parseCursor(feedCursorFormat, cursor)
	for committee, position := range positions {
		c.committees[committee].RecordPaymentsCursor(position.size)
	}
}

// totalFunc returns the total of a history from a record on, if the record sets it.
type totalFunc func(record.Entry) (cents int64, isSet bool)

func (c *Client) readTotalChanges(ctx context.Context, cursor string, limit int, getTotal totalFunc) (_ PaymentPage, err error) {
	defer c.guardGeneration()(&err)
	deadline := time.Now().Add(c.runtime.GetReadTimeout(ctx))
	c.RecordPaymentsCursor(cursor)
	read, err := c.readLogPage(ctx, Period{}, cursor, limit, c.limitToArchived)
	if err != nil {
		return PaymentPage{}, err
	}
	totals, totalsErr := c.readInitialOwedCents(ctx, slices.Concat(read.records...), deadline, getTotal)
	page := PaymentPage{Complete: true}
	for committee, records := range read.records {
		if addedCount := page.addRecords(records, totals, getTotal); addedCount == 0 {
			read.endPositions[committee] = read.cursorPositions[committee]
		} else {
			read.endPositions[committee] = getPositionAfter(records[addedCount-1])
		}
		page.Complete = page.Complete && read.endPositions[committee].size >= read.spans[committee].end
	}
	// An unchanged cursor would state that the log has ended.
	if totalsErr != nil && slices.Equal(read.endPositions, read.cursorPositions) {
		return PaymentPage{}, totalsErr
	}
	page.Cursor = c.formatCursor(feedCursorFormat, read.endPositions)
	return page, nil
}

// owedTotal is what a history is owed. isKnown is false if its read has failed.
type owedTotal struct {
	cents   int64
	isKnown bool
}

// addRecords adds the payments of records and updates totals. It stops before the first record whose previous total is unknown.
func (p *PaymentPage) addRecords(records []*quorumclient.ProvenRecord, totals map[string]*owedTotal, getTotal totalFunc) (addedCount int) {
	for offset, proven := range records {
		originalID, sequence := proven.GetHistoryPosition()
		cents, isSet := getTotal(proven.Entry)
		switch total := totals[originalID]; {
		case !isSet:
		case !total.isKnown:
			return offset
		case cents != total.cents:
			p.Payments = append(p.Payments, Payment{
				ClaimID: originalID, Sequence: sequence, OwedCents: cents, PreviousOwedCents: total.cents, Event: proven.BuildEvent(),
			})
			total.cents = cents
		}
	}
	return len(records)
}

// readInitialOwedCents returns, for each history whose total one of records sets, the total before records.
// The error is that of the first read that has failed, and the other totals are valid in spite of it.
func (c *Client) readInitialOwedCents(ctx context.Context, records []*quorumclient.ProvenRecord, deadline time.Time, getTotal totalFunc) (map[string]*owedTotal, error) {
	totals := map[string]*owedTotal{}
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentHistoryReads)
	for _, proven := range records {
		originalID, sequence := proven.GetHistoryPosition()
		_, isSet := getTotal(proven.Entry)
		switch total := (&owedTotal{isKnown: sequence == 1}); {
		case total.isKnown:
			totals[originalID] = total
		case isSet && totals[originalID] == nil:
			totals[originalID] = total
			reads.Go(func() error {
				_, err := c.visitEarlierRecords(ctx, proven, deadline, func(earlier *quorumclient.ProvenRecord) (isDone bool) {
					total.cents, isDone = getTotal(earlier.Entry)
					return isDone
				})
				total.isKnown = err == nil
				return err
			})
		}
	}
	return totals, reads.Wait()
}
