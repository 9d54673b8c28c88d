package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// The payout of an amendment is the total of its history, so it replaces the error of the previous commit.
func TestDollarsCountAnErrorThatAnAmendmentRepeatsOnce(t *testing.T) {
	source := newFakeSource(1)
	appendCommit := func(claimID string, sequence uint64) {
		decided := newCommit(claimID, startTime.Add(time.Duration(len(source.logs[0]))*time.Second), sampledPayoutCents)
		decided.Sequence = sequence
		source.appendDecision(decided)
	}
	for _, claimID := range []string{"repeated", "corrected", "overturned"} {
		appendCommit(claimID, 1)
	}
	appendCommit("repeated~1", 2)
	appendCommit("corrected~1", 2)
	for claimID, cents := range map[string]int64{"repeated": 999, "repeated~1": 999, "corrected": 990, "corrected~1": sampledPayoutCents, "overturned": 900} {
		source.appendReview(claimID, cents)
	}
	// A review often leads to an overturn, which must not hide the error.
	source.appendEntry("overturned", record.Entry{Kind: record.KindResolution, Time: startTime.Add(time.Hour), Resolution: &record.Resolution{
		ClaimID: "overturned~1", Sequence: 2, Verdict: claim.Approve, PayoutCents: 900,
	}})

	report, err := openIndex(t, t.TempDir(), source).EstimateErrors(t.Context(), Calendar{})
	require.NoError(t, err)
	require.Equal(t, 4, report.Estimates[0].WrongCount)
	require.EqualValues(t, 1+100, *report.Estimates[0].OverpaidCents.Estimate)
}
