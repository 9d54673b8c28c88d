package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

var lowApproval = claim.Form{Verdict: claim.Approve, PayoutCents: 100_000, ReasonCodes: approval.ReasonCodes}

// The ballots arrive in replica order, and no timer runs out.
func TestWeakerOutcomeIsDecidedByTheFirstBallotThatDeterminesIt(t *testing.T) {
	forms := map[rune]claim.Form{'A': approval, 'a': lowApproval, 'D': denial, '-': abstention}
	for ballots, expected := range map[string]struct {
		outcome  claim.Outcome
		reason   claim.AbortReason
		obstacle claim.Obstacle
	}{
		"---------":    {claim.Abort, claim.InsufficientVotes, claim.BelowThreshold},
		"ADADADADAD":   {claim.Abort, claim.SplitVerdict, claim.BelowThreshold},
		"AaAaAaAaAa":   {claim.VerdictCommit, "", claim.BelowThreshold},
		"aaAAaaAAAA":   {claim.VerdictCommit, "", claim.RivalAnswer},
		"DDAADDAAAAA-": {claim.Abort, claim.SplitVerdict, claim.BelowThreshold},
	} {
		f := newFixtureWithRules(t, 3)
		subject := f.admitClaim("A", 1)
		for replica, symbol := range ballots {
			require.Zero(t, f.GetLogSize(), ballots)
			f.executeRound([]int{replica}, f.encodePinnedVote(subject, forms[symbol]))
		}
		require.EqualValues(t, 1, f.GetLogSize(), ballots)
		f.restartFromSnapshot()
		f.executeRound(listRange(len(ballots), replicaCount), f.encodePinnedVote(subject, approval))
		decided := f.verifyAudit(0).Result.Decision
		require.Equal(t, []any{expected.outcome, expected.reason, expected.obstacle, replicaCount - len(ballots)},
			[]any{decided.Outcome, decided.AbortReason, decided.Explanation.Obstacle, decided.Explanation.Missing}, ballots)
	}
}

func TestCommitOnFirstBallotsAwaitsNoSecondBallot(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	subject := f.admitClaim("A", 1)
	f.executeRound(nineReplicas[:8], f.encodePinnedVote(subject, approval))
	f.executeRound(fourReplicas[:3], f.encodePinnedVote(subject, abstention))
	f.executeReports(nineReplicas, &wire.Report{RevoteWatermark: 1})
	require.EqualValues(t, decision.SecondOrdinal, f.GetNeededOrdinal(subject, fourReplicas[0]))
	require.Empty(t, f.executeRound(nineReplicas[8:], f.encodePinnedVote(subject, approval)).Decided)
	require.Equal(t, []claim.Digest{subject}, f.executeRound(fourReplicas[3:], f.encodePinnedVote(subject, approval)).Decided)
	require.Len(t, f.verifyAudit(0).Result.Decision.Supporters, 10)
}

func TestVerdictCommitAwaitsASecondBallotThatCouldCompleteAForm(t *testing.T) {
	f := newFixtureWithRules(t, 3)
	f.executeReports(nineReplicas, &wire.Report{UnreachableMask: fourReplicasMask, AbsentMask: fourReplicasMask})
	subject := f.admitClaim("A", 1)
	f.executeRound(nineReplicas[:8], f.encodePinnedVote(subject, approval))
	require.Empty(t, f.executeRound([]int{revoter}, f.encodePinnedVote(subject, lowApproval)).Decided)
	f.executeRound([]int{revoter}, f.encodeSecondBallot(subject, revoter, approval))
	require.Equal(t, claim.SemanticCommit, f.verifyAudit(0).Result.Decision.Outcome)
}
