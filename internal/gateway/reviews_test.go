package gateway_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

func TestAReviewApprovesNothingOnlyIfThePolicyAllowsThat(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for _, comparison := range []string{">", ">="} {
		document := strings.ReplaceAll(string(checker.GetDefaultPolicy().GetDocument()), "payout_cents > 0", "payout_cents "+comparison+" 0")
		policy, err := checker.ParsePolicy([]byte(document))
		require.NoError(t, err)
		clusterClient, subject := testcluster.Start(t, testcluster.Options{Policy: policy}).NewClient(), testcluster.NewClaim(0)
		_, err = clusterClient.Decide(t.Context(), subject)
		require.NoError(t, err)
		_, err = clusterClient.WaitFinalized(t.Context(), subject.ID)
		require.NoError(t, err)
		if _, err = clusterClient.SubmitReview(t.Context(), subject.ID, record.ReviewAnswer{Verdict: claim.Approve}); comparison == ">" {
			require.ErrorContains(t, err, "payout_cents: must be above 0")
		} else {
			require.NoError(t, err)
		}
	}
}
