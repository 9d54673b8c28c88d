package verify

import (
	"errors"
	"fmt"

	"github.com/lorvane/quorate/claim"
)

type trialPaymentItem struct {
	ClaimID            string `json:"claim_id"`
	Sequence           uint64 `json:"sequence"`
	TrialCents         int64  `json:"trial_cents"`
	PreviousTrialCents int64  `json:"previous_trial_cents"`
	Event
}

func (v documentVerifier) verifyTrialPayment(payment *trialPaymentItem) (string, error) {
	description, err := v.verifyEventDocument(&payment.Event)
	if err != nil {
		return "", err
	}
	if cents, isSet := payment.Record.GetAwardedCents(); !isSet || cents != payment.TrialCents || !payment.Record.IsSimulated() {
		return "", fmt.Errorf("trial_cents %d does not follow from a certified record of a simulated cluster", payment.TrialCents)
	}
	if claimID, sequence, _ := payment.Record.GetHistoryPosition(); payment.ClaimID != claim.GetOriginalID(claimID) || payment.Sequence != sequence {
		return "", errors.New("claim_id or sequence does not follow from the certified record")
	}
	return description + "; previous_trial_cents is not certified", nil
}
