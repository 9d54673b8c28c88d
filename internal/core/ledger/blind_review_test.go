package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

func newBlindReview(claimID string, verdict claim.Verdict, payoutCents int64) *wire.Submission {
	request := record.ReviewRequest{
		ClaimID: claimID, ClaimDigest: new(newClaim(claimID, 1).GetFacts()).ComputeDigest(), ReviewAnswer: record.ReviewAnswer{Verdict: verdict, PayoutCents: payoutCents},
	}
	return &wire.Submission{Resolution: request.Encode(), TokenName: "reviewer"}
}

func (f *fixture) submitBlindReview(claimID string, verdict claim.Verdict, payoutCents int64) *wire.Receipt {
	return f.executeSubmissions(newBlindReview(claimID, verdict, payoutCents)).Receipts[0].Receipts[0]
}

func TestBlindReviewIsRecordedOnceAndLeavesItsHistory(t *testing.T) {
	f := newFixture(t, Options{SnapshotInterval: 1})
	f.decidePattern("A", allApprove)
	stateBefore := f.getState("A")

	receipt := f.submitBlindReview("A", claim.Deny, 0)
	require.Equal(t, wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED, receipt.Status)
	review := f.getLastEntry().Review
	require.Equal(t, record.Review{ClaimID: "A", Attempt: 1, ReviewAnswer: record.ReviewAnswer{Verdict: claim.Deny}, Simulated: f.state.Config.Simulated, Submitter: review.Submitter}, *review)
	require.Equal(t, "reviewer", review.Submitter.TokenName)
	require.Equal(t, wire.Encode(stateBefore), wire.Encode(f.getState("A")))
	f.requireHistory("A", approval.PayoutCents, "")

	require.NoError(t, f.RebuildRows())
	repeated := f.submitBlindReview("A", claim.Approve, approval.PayoutCents)
	require.Equal(t, wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE, repeated.Status)
	require.Equal(t, receipt.GetRecordIndex(), repeated.GetRecordIndex())

	amendment := f.decidePattern("A~1", "HHHHHHHHHHHHH")
	require.Empty(t, amendment.Hold, "a resolution would have caused follows_resolution")
	require.EqualValues(t, 2, amendment.Sequence)
}

func TestBlindReviewAgreesWithinTheTolerance(t *testing.T) {
	f := newFixture(t, Options{})
	for claimID, example := range map[string]struct {
		pattern        string
		verdict        claim.Verdict
		payoutCents    int64
		expectedAgrees bool
	}{
		"near": {allApprove, claim.Approve, higherApproval.PayoutCents, true}, "far": {allApprove, claim.Approve, lowerApproval.PayoutCents, false},
		"denied": {allDeny, claim.Deny, 0, true}, "other-codes": {"DEDEDEDEDEDED", claim.Deny, 0, true}, "wrongly-denied": {allDeny, claim.Approve, 0, false},
	} {
		f.decidePattern(claimID, example.pattern)
		f.submitBlindReview(claimID, example.verdict, example.payoutCents)
		require.Equal(t, example.expectedAgrees, f.getLastEntry().Review.Agrees, claimID)
	}
}

func TestBlindReviewNeedsACommitThatHasTakenEffect(t *testing.T) {
	f := newFixture(t, Options{})
	f.decidePattern("aborted", evenSplit)
	f.decidePattern("no-amount", twoAmounts)
	f.decidePattern("paid", allApprove)
	waitingIndex := f.decideWithoutTally("waiting", nineApprove)
	logSize := f.GetLogSize()
	for _, claimID := range []string{"unknown", "aborted", "no-amount", "waiting"} {
		require.Equal(t, "claim_id", f.submitBlindReview(claimID, claim.Deny, 0).Field, claimID)
	}
	require.Equal(t, "payout_cents", f.submitBlindReview("paid", claim.Approve, newClaim("paid", 1).ClaimedCents+1).Field)
	require.Equal(t, "payout_cents", f.submitBlindReview("paid", claim.Deny, 1).Field)
	otherContent := &wire.Submission{Resolution: record.ReviewRequest{ClaimID: "paid", ReviewAnswer: record.ReviewAnswer{Verdict: claim.Deny}}.Encode()}
	require.Equal(t, "claim_id", f.executeSubmissions(otherContent).Receipts[0].Receipts[0].Field)
	require.Equal(t, logSize, f.GetLogSize())

	f.castLateBallots(waitingIndex, "A...A..A..A..")
	f.submitBlindReview("waiting", claim.Approve, approval.PayoutCents)
	require.Equal(t, waitingIndex, f.getLastEntry().Review.DecisionIndex)
}

func TestRulesVersion4HasNoBlindReviews(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.decidePattern("A", allApprove)
	require.Equal(t, "resolution", f.submitBlindReview("A", claim.Deny, 0).Field)
	require.NotNil(t, f.getLastEntry().Decision)
}
