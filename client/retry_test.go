package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

func retryAllAborts(ctx context.Context, c *Client, afterPage func()) map[string]RetryStatus {
	statuses := map[string]RetryStatus{}
	for page := mustGet(c.RetryAborts(ctx, "", 2)); len(page.Outcomes) > 0; page = mustGet(c.RetryAborts(ctx, page.Cursor, 2)) {
		for _, outcome := range page.Outcomes {
			statuses[outcome.ClaimID] = outcome.Status
		}
		afterPage()
	}
	return statuses
}

func TestRetrySelectsTheAbortsThatACommitCanClose(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newUnansweredClaim("ABSTAINED"))
		f.decideWithBallots(f.ctx, c, "SPLIT", "aaaaddd")
		f.decideWithBallots(f.ctx, c, "CONTESTED", "aaaaadd")
		expired := f.decideWithBallots(f.ctx, c, "EXPIRED", "aaaad--")
		f.decideWithBallots(f.ctx, c, "AMENDED", "aaaad--")
		f.decideWithBallots(f.ctx, c, "AMENDED~1", "aaaaa--")
		original := f.decideWithBallots(f.ctx, c, "FINALIZED", "aaaaa--")
		amendment := f.decideWithBallots(f.ctx, c, "FINALIZED~1", "aaaad--")
		f.castBallots(original, "-----aa")
		f.waitForLog(c)
		expected := map[string]RetryStatus{
			"ABSTAINED": RetryAbstained, "SPLIT": RetryDisputed, "CONTESTED": RetryDisputed, "AMENDED~1": RetrySuperseded,
			"EXPIRED": RetrySubmitted, "FINALIZED~1": RetrySubmitted,
		}
		require.Equal(t, expected, retryAllAborts(f.ctx, c, func() {}))

		mustGet(f.newClient(adminKey, Options{}).Administer(f.ctx, 0, record.AdminCommand{Action: record.ActionAddDissentWaiver, Replica: 6}))
		delete(expected, "AMENDED~1") // The waiver finalizes it, and its cause becomes earlier_dissent.
		expected["CONTESTED"], expected["EXPIRED"], expected["FINALIZED~1"] = RetrySubmitted, RetryPending, RetryPending
		require.Equal(t, expected, retryAllAborts(f.ctx, c, func() {}))
		f.castBallots(expired, "-----aa")
		f.castBallots(amendment, "-----aa")
		f.releaseVotes()
		for _, claimID := range []string{"CONTESTED", "EXPIRED", "FINALIZED~1"} {
			decided := mustGet(c.Get(f.ctx, claimID)).Decision
			require.Equal(t, []any{2, claim.SemanticCommit, claim.Hold("")}, []any{decided.Attempt, decided.Outcome, decided.Hold}, claimID)
		}
	})
}

func TestRetryKeepsTheLowerPayoutLimitAndRetriesNoRetry(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		limitPayout := func(cents int64) context.Context {
			return WithAuthority(f.ctx, claim.Authority{MaxPayoutCents: &cents})
		}
		f.decideWithBallots(limitPayout(100), c, "LOW", "aaaad--")
		f.decideWithBallots(limitPayout(300), c, "HIGH", "aaaad--")
		f.decideWithBallots(f.ctx, c, "UNLIMITED", "aaaad--")
		for index, ctx := range []context.Context{limitPayout(200), f.ctx} {
			retryAllAborts(ctx, c, func() {
				for _, attempt := range f.takeUnvoted() {
					f.castBallots(attempt, "aaaaduu")
				}
				f.waitForLog(c)
			})
			for claimID, expectedCents := range map[string]int64{"LOW": 100, "HIGH": 200, "UNLIMITED": 200} {
				decided := mustGet(c.Get(f.ctx, claimID)).Decision
				require.Equal(t, []any{2 + index, &expectedCents}, []any{decided.Attempt, decided.Submitter.MaxPayoutCents}, claimID)
			}
		}
	})
}

func TestRetryCursorPrecedesAFailedAbort(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideWithBallots(f.ctx, c, "FIRST", "aaaad--")
		f.decideWithBallots(f.ctx, c, "SECOND", "aaaad--")
		f.setScript(0, replicaCount, interceptMethod("GetAudit", func(call scriptedCall) (any, error) {
			call.request.(*wire.AuditRequest).RecordIndex = 1
			return call.serve()
		}))
		page := mustGet(c.RetryAborts(f.ctx, "", 10))
		require.Equal(t, []RetryOutcome{{"SECOND", RetrySubmitted, 2}}, page.Outcomes)
		_, err := c.RetryAborts(f.ctx, page.Cursor, 10)
		require.ErrorIs(t, err, ErrUnavailable)
		f.setScript(0, replicaCount, script{})
		require.Equal(t, []RetryOutcome{{"FIRST", RetrySubmitted, 2}, {"SECOND", RetryPending, 0}}, mustGet(c.RetryAborts(f.ctx, page.Cursor, 10)).Outcomes)
		_, err = c.RetryAborts(f.ctx, mustGet(c.ReadQueue(f.ctx, "", 1)).Cursor, 10)
		require.ErrorIs(t, err, ErrInvalidCursor)
	})
}

func TestRetrySkipsAnAbortThatAPersonMayHaveSettledBeforeTheMigration(t *testing.T) {
	require.Equal(t, RetryPredatesMigration, new(retryFilter).findObstacle(&claim.Decision{Outcome: claim.Abort, AbortReason: claim.Expired}))
}

func TestRetrySkipsAnAbortThatItsMissingBallotsCouldNotCommit(t *testing.T) {
	rule, err := decision.NewRule([]int{0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3})
	require.NoError(t, err)
	filter := &retryFilter{rulesByEpoch: []*decision.Rule{rule}}
	for _, test := range []struct {
		rulesVersion uint32
		tally        claim.Explanation
		expected     RetryStatus
	}{
		{5, claim.Explanation{Abstentions: 9, Missing: 4}, RetryAbstained},
		{5, claim.Explanation{Approvals: 4, Abstentions: 5, Missing: 4}, RetryAbstained},
		{5, claim.Explanation{Approvals: 5, Abstentions: 4, Missing: 4}, ""},
		{4, claim.Explanation{Abstentions: 9, Missing: 4}, ""},
	} {
		test.tally.Threshold = 9
		aborted := &claim.Decision{Outcome: claim.Abort, AbortReason: claim.InsufficientVotes, RulesVersion: test.rulesVersion, Explanation: &test.tally}
		require.Equal(t, test.expected, filter.findObstacle(aborted), "%+v", test)
	}
}

func TestRetryAwaitsTheBallotsOfItsAbort(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		aborted := f.decideWithBallots(f.ctx, c, "EXPIRED", "aaaad--")
		f.releaseVotes()
		require.Equal(t, map[string]RetryStatus{"EXPIRED": RetrySubmitted}, retryAllAborts(f.ctx, c, func() {}))
		f.waitUntil(func() bool { return len(mustGet(c.ReadWaiting(f.ctx, "", 10)).Claims) == 1 })
		require.Equal(t, []int{5, 6}, mustGet(c.ReadWaiting(f.ctx, "", 10)).Claims[0].MissingReplicas)
		f.castBallots(aborted, "-----aa")
		require.Empty(t, mustGet(c.WaitFinalized(f.ctx, "EXPIRED")).GetEffectiveDecision().Hold)
	})
}

func TestRetrySkipsAnAbortWhoseAbstentionsWouldHoldIt(t *testing.T) {
	rule, err := decision.NewRule([]int{0, 0, 1, 1, 2, 2, 3})
	require.NoError(t, err)
	// The replicas 4 and 6, of two families, have abstained.
	aborted := &claim.Decision{
		Outcome: claim.Abort, AbortReason: claim.Expired, RulesVersion: claim.AllBallotsRulesVersion,
		Ballots: &claim.Ballots{Missing: []int{0, 1, 2, 3, 5}}, Explanation: &claim.Explanation{Abstentions: 2, Missing: 5, Threshold: 5},
	}
	filter := &retryFilter{rulesByEpoch: []*decision.Rule{rule}, keepsAllBallots: true}
	require.Equal(t, RetryAbstained, filter.findObstacle(aborted))
	filter.waivers.ByAdmin.Add(6)
	require.Empty(t, filter.findObstacle(aborted))
}
