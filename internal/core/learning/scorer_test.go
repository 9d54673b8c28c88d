package learning

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

var twoFamilies = &cluster.Membership{Replicas: []cluster.Replica{{Family: "a"}, {Family: "b"}}}

func startTrial(t *testing.T, scorer *Scorer, number byte) (subject, trialSubject claim.Digest) {
	attempt := &ledger.Attempt{Subject: claim.Digest{number}, Claim: &claim.Claim{Narrative: "text"}, Policy: checker.GetDefaultPolicy()}
	requested := scorer.StartTrials(0, []*ledger.Attempt{attempt})
	require.Len(t, requested, 1)
	require.True(t, requested[0].IsTrial)
	require.NotEqual(t, attempt.Subject, requested[0].Subject)
	return attempt.Subject, requested[0].Subject
}

func newApproval(payoutCents int64) claim.Form {
	return claim.Form{Verdict: claim.Approve, PayoutCents: payoutCents}
}

func TestErrorsAreCountedForTheFamiliesThatShareThem(t *testing.T) {
	var scorer Scorer
	committed := newApproval(100_000)
	for number, payoutCents := range []int64{100_000, 200_000, 300_000} {
		subject, trialSubject := startTrial(t, &scorer, byte(number))
		tallies := []ledger.ClosedTally{{
			Subject: subject, Result: decision.Result{Outcome: claim.SemanticCommit, Form: committed},
			AnswersByFamily: map[string][]claim.Form{"a": {committed}, "b": {committed, newApproval(200_000)}},
		}}
		// The tally closes before the reply of the second trial, and after that of the others.
		if number == 1 {
			scorer.AddTallies(tallies)
		}
		scorer.AddReply(time.Duration(number+1)*time.Second, &wire.Vote{Subject: trialSubject[:], Verdict: uint32(claim.Approve), PayoutCents: payoutCents})
		scorer.AddTallies(tallies)
	}
	require.EqualExportedValues(t, &wire.LearnerReport{
		AnswerCount: 3, ScoredCount: 3, DivergentCount: 2, SharedErrorCounts: []uint32{0, 1}, MedianLatencyMs: 2000, P99LatencyMs: 3000,
	}, scorer.BuildReport(twoFamilies))
	require.Empty(t, scorer.trials)
	require.Zero(t, scorer.narrativeBytes)
}

func TestAbstentionsAndMissingRepliesAreNotScored(t *testing.T) {
	var scorer Scorer
	_, abstained := startTrial(t, &scorer, 0)
	_, unanswered := startTrial(t, &scorer, 1)
	scorer.AddReply(0, &wire.Vote{Subject: abstained[:]})
	require.Equal(t, []claim.Digest{unanswered}, scorer.EndTrials(0))
	require.EqualExportedValues(t, &wire.LearnerReport{AbstentionCount: 1, MissedCount: 1, SharedErrorCounts: []uint32{0, 0}}, scorer.BuildReport(twoFamilies))
	require.Empty(t, scorer.trials)
}
