package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// Two releases can word a refusal differently. Of the 2f+1 nodes that answer, f+1 still run the same one.
func TestRefusalIsProvenAtEveryStepOfARollingUpgrade(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		writer := f.newClient(clientKey, Options{})
		f.decideClaim(writer, newAbortingClaim("A", 1))
		f.setScript(quorum, replicaCount, script{editNotification: func(notification *wire.Notification) { notification.Receipts = nil }})
		for upgradedCount := range quorum + 1 {
			f.setScript(0, upgradedCount, script{editNotification: func(notification *wire.Notification) {
				for _, receipt := range notification.Receipts {
					receipt.Receipts[0].Detail = "another wording"
				}
			}})
			_, err := writer.Resolve(f.ctx, record.ResolutionRequest{
				ClaimID: "A", ExpectedSequence: 1, Verdict: claim.Approve, PayoutCents: 99_999_999, ReasonCodes: []string{"COVERED_LOSS"},
			}, nil)
			require.ErrorIs(t, err, ErrFailedCheck, "%d upgraded nodes", upgradedCount)
		}
	})
}
