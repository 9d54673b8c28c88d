package client

import (
	"context"
	"errors"

	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// ErrNotSimulated means that trial payments were requested from a real cluster.
var ErrNotSimulated = errors.New("only a cluster of simulated models has trial payments, and this one is real")

// TrialPayment is a change in what a history of a simulated cluster would be owed on a real one. Nothing is owed on it.
// Its amounts do not have the names of those of a Payment, so a payer of real money cannot decode them.
type TrialPayment struct {
	// ClaimID is the original claim ID of the history.
	ClaimID            string `json:"claim_id"`
	Sequence           uint64 `json:"sequence"`
	TrialCents         int64  `json:"trial_cents"`
	PreviousTrialCents int64  `json:"previous_trial_cents"`
	// Event is the record that made the change. It is certified as simulated.
	verify.Event
}

// TrialPaymentPage is the counterpart of PaymentPage.
type TrialPaymentPage struct {
	TrialPayments []TrialPayment `json:"trial_payments"`
	Cursor        string         `json:"cursor"`
	Complete      bool           `json:"complete"`
}

// ReadTrialPayments is ReadPayments for developing a payer against a simulated cluster. On a real cluster, it returns ErrNotSimulated.
func (c *Client) ReadTrialPayments(ctx context.Context, cursor string, limit int) (TrialPaymentPage, error) {
	if !c.config.Simulated {
		return TrialPaymentPage{}, ErrNotSimulated
	}
	changes, err := c.readTotalChanges(ctx, cursor, limit, record.Entry.GetAwardedCents)
	page := TrialPaymentPage{Cursor: changes.Cursor, Complete: changes.Complete}
	for _, change := range changes.Payments {
		page.TrialPayments = append(page.TrialPayments, TrialPayment{
			ClaimID: change.ClaimID, Sequence: change.Sequence, TrialCents: change.OwedCents, PreviousTrialCents: change.PreviousOwedCents, Event: change.Event,
		})
	}
	return page, err
}
