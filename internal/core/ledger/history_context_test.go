package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

func TestAmendmentPinsItsHistory(t *testing.T) {
	f := newFixture(t, Options{SnapshotInterval: 1})
	// Each claim is identified by the amount that it claims beyond the default.
	admit := func(claimID string, attempt int, extraCents int64) *Attempt {
		submitted := newClaim(claimID, attempt)
		submitted.ClaimedCents += extraCents
		return f.executeSubmissions(f.newSubmission(submitted)).Admitted[0]
	}
	decide := func(attempt *Attempt, form claim.Form) {
		f.executeRound(listRange(0, replicaCount), encodeVote(attempt.Subject, form))
		f.restartLedger()
	}
	var expectedResolution *claim.Form
	requireContext := func(attempt, original, previous *Attempt, owedCents int64) {
		t.Helper()
		expected := claim.HistoryContext{Original: original.Claim.GetSummary(), Previous: previous.Claim.GetSummary(), OwedCents: owedCents, Resolution: expectedResolution}
		require.Equal(t, expected, attempt.Claim.History)
	}

	decide(admit("A", 1, 1), abstention)
	original := admit("A", 2, 2)
	require.Zero(t, original.Claim.History)
	first, second := admit("A~1", 1, 3), admit("A~2", 1, 4)
	requireContext(first, original, original, 0)
	requireContext(second, original, first, 0)
	decide(original, denial)
	decide(first, approval)
	decide(second, abstention)

	retry := admit("A~2", 2, 5)
	requireContext(retry, original, first, approval.PayoutCents)
	decide(retry, abstention)
	f.executeSubmissions(f.newResolution("A~2", 5, denial, nil))
	expectedResolution = &denial
	third := admit("A~3", 1, 6)
	requireContext(third, original, retry, 0)
	decide(third, approval)
	require.Equal(t, &denial, f.verifyAudit(f.GetLogSize()-1).History.Resolution)
	f.requireResolution("ADMITTED", record.ResolutionRequest{ClaimID: "A~3", Action: record.KeepTotal})
	requireContext(admit("A~4", 1, 7), original, third, 0)
}
