package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestRefusalForFixedTermsIsFinalForEveryCopy(t *testing.T) {
	for addedCents, expectedStatus := range map[int64]string{1: "ADMITTED", 2: "FORBIDDEN"} {
		f := newFixture(t, Options{})
		f.decidePattern("A", allDeny)
		pending, repeating := newClaim("A~1", 1), newClaim("A~2", 1)
		pending.ClaimedCents++
		repeating.ClaimedCents += addedCents
		subject := f.executeSubmissions(f.newSubmission(pending)).Admitted[0].Subject
		submission := f.newSubmission(repeating)
		submission.TokenName = claim.FormatToken("adjuster", claim.Authority{FixedTerms: true})
		firstStatus := getStatusName(t, f.executeSubmissions(submission))

		f.castBallots(subject, allDeny)
		f.executeReports(listRange(0, replicaCount), &wire.Report{WindowWatermark: f.GetAdmissionCount()})
		require.Equal(t, []string{"LEDGER_FULL", expectedStatus}, []string{firstStatus, getStatusName(t, f.executeSubmissions(submission))})
	}
}
