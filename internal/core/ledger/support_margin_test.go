package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// paidBeforeMargin is the number of disputed claims that give a committee a support margin.
const paidBeforeMargin, disputedClaimCount = 11, 20

func (f *fixture) countAborts() (abortCount int) {
	for _, entry := range f.listEntries() {
		if entry.Decision != nil && entry.Decision.Outcome == claim.Abort {
			abortCount++
		}
	}
	return abortCount
}

// Two windows of amounts are equally full, and only the support margin that the open attempts could cause contests the lower one.
func TestEarlyCommitHasTheSupportersThatItsAuditYields(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	var subject claim.Digest
	for index := range disputedClaimCount {
		subject = f.admitClaim(fmt.Sprint("C", index), 1)
	}
	for index, replica := range []int{0, 4} {
		form := approval
		form.PayoutCents += int64(2*index-1) * 6000
		f.executeRound([]int{replica}, f.encodePinnedVote(subject, form))
	}
	f.castBallots(subject, "..AA.AAAAAAAA")
	require.Equal(t, approval.PayoutCents, *f.verifyAudit(0).Result.Decision.PayoutCents)
}

func TestDenialsForDifferentReasonsCauseASupportMargin(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	for index := range disputedClaimCount {
		f.decidePattern(fmt.Sprint("C", index), "AAAADAAEAAAAA")
	}
	require.Equal(t, disputedClaimCount-paidBeforeMargin, f.countAborts())
}

func TestAmendmentsBehindUndecidedClaimsCauseASupportMargin(t *testing.T) {
	for _, originalPattern := range []string{allApprove, "AAAAAAAAA"} {
		f := newFixtureWithRules(t, 4)
		var originals []claim.Digest
		for index := range disputedClaimCount / 2 {
			originals = append(originals, f.admitClaim(fmt.Sprint("C", index), 1))
			for _, suffix := range []string{"~1", "~2"} {
				f.castBallots(f.admitClaim(fmt.Sprint("C", index, suffix), 1), "AAAADAADAADAA")
			}
		}
		f.restartFromSnapshot()
		for _, subject := range originals {
			f.castBallots(subject, originalPattern)
		}
		if originalPattern != allApprove {
			f.executeWatermarks(nineReplicas, f.GetAdmissionCount())
		}
		require.Zero(t, f.GetOpenCount())
		require.Equal(t, disputedClaimCount-paidBeforeMargin, f.countAborts(), originalPattern)
	}
}

// The slow replicas would deny every claim, but cancel their calls once it is decided.
func TestCanceledCallsThatCouldHaveContestedCauseASupportMargin(t *testing.T) {
	for name, test := range map[string]struct {
		approvals          string
		slowReplicas       []int
		expectedAbortCount int
	}{
		"three families": {"AAAA.AA.AA.AA", []int{4, 7, 10}, disputedClaimCount - paidBeforeMargin},
		"one family":     {"AAAAAAAAAA", []int{10, 11, 12}, 0},
	} {
		f := newFixtureWithRules(t, 4)
		for index := range disputedClaimCount {
			subject := f.admitClaim(fmt.Sprint("C", index), 1)
			f.castBallots(subject, test.approvals)
			vote := newVote(subject, denial)
			if f.GetUndecidedCount() == 0 {
				vote = newVote(subject, abstention)
				vote.AbstentionReason = decision.ReasonStoppedAtDecision
			}
			vote.RulesVersion = 4
			f.executeRound(test.slowReplicas, encodeVoteItem(vote))
		}
		require.Equal(t, test.expectedAbortCount, f.countAborts(), name)
		require.Equal(t, test.expectedAbortCount > 0, f.state.Calibration.GetSupportMargin() > 0, name)
	}
}

func TestRetriesAfterAnOutageCauseASupportMargin(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	for _, pattern := range []string{"AAAAAAA------", "AAAAAAADDADAA"} {
		for index := range disputedClaimCount {
			f.decidePattern(fmt.Sprint("C", index), pattern)
		}
	}
	require.Equal(t, 2*disputedClaimCount-paidBeforeMargin, f.countAborts())
	require.Zero(t, f.state.Calibration.GetReport().Replicas[7].DivergentCount, "a retry affects no replica status")
}

// Liars of several families report canceled calls before any other ballot, which keeps the support margin.
func TestFalseCancellationsBlockNoFurtherPayments(t *testing.T) {
	const claimCount = 40
	for _, test := range []struct {
		cancelingLiars     []int
		pattern            string
		expectedAbortCount int
	}{
		{fourReplicas, nineApprove, 0},
		{[]int{7, 10}, "DAAADAA.AA.AA", countContestedClaims(t, 0, claimCount)},
	} {
		f := newFixtureWithFrequentBlockers(t)
		for index := range claimCount {
			subject := f.admitClaim(fmt.Sprint("C", index), 1)
			vote := newVote(subject, abstention)
			vote.AbstentionReason = decision.ReasonStoppedAtDecision
			vote.RulesVersion = 4
			f.executeRound(test.cancelingLiars, encodeVoteItem(vote))
			f.castBallots(subject, test.pattern)
		}
		require.NotZero(t, f.state.Calibration.GetSupportMargin())
		require.Equal(t, test.expectedAbortCount, f.countAborts(), test.pattern)
		f.requireHistory(fmt.Sprint("C", claimCount-1), approval.PayoutCents, "")
	}
}
