package gateway_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestClaimWaitsForStoppedNodesAndIsPaidWhenTheyReturn(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{NodeCount: 13, IsReal: true})
	f.StopNode(1)
	f.StopNode(5)
	require.True(t, f.decideClaim(newClaim("A", 1, payNarrativePrefix+"700")).IsWaiting())
	page, err := f.api.ReadWaiting(t.Context(), "", 10)
	require.NoError(t, err)
	require.Equal(t, []any{uint64(1), int64(700), []int{1, 5}}, []any{page.Total, page.Claims[0].Cents, page.Claims[0].MissingReplicas})
	f.requireVerifiable("/v1/waiting")
	f.requireVerifiable("/v1/claims/A?wait=1ns")
	require.Empty(t, f.listQueuedIDs())
	p := &payer{owedCents: map[string]int64{}, paidCents: map[string]int64{}}
	p.runUntilKilled(f, func() bool { return false })
	require.Empty(t, p.paidCents)
	labels := fmt.Sprintf(`{committee="0",family=%q,replica="5"}`, f.Config.Committees[0].Replicas[5].Family)
	for _, line := range []string{
		`quorate_waiting_cents{committee="0"} 700`, `quorate_gateway_decisions_total{outcome="awaiting_ballots"} 1`,
		"quorate_replica_awaited_claims" + labels + " 1", "quorate_replica_voting" + labels + " 0",
	} {
		f.waitForMetric(line)
	}

	f.StartNode(5)
	result, err := f.api.WaitFinalized(t.Context(), "A", time.Minute)
	require.NoError(t, err)
	require.Equal(t, []int{5}, result.Finalization.Record.Finalization.LateVoters)
	p.runUntilKilled(f, func() bool { return false })
	require.Equal(t, map[string]int64{"A": 700}, p.paidCents)
	for _, target := range []string{"claims/A/latest", "claims/A/history", "claims/A/audit", "payments", "decisions"} {
		f.requireVerifiable("/v1/" + target)
	}
	f.waitForMetric("quorate_payment_delay_seconds_count 1")
	f.waitForMetric("quorate_waiting_oldest_age_seconds 0")
}

func TestRetryNeedsTheScopesSubmitAndRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	f.decideClaim(newClaim("A", 1, splitNarrative))
	for _, scope := range []deployment.Scope{deployment.ScopeRead, deployment.ScopeSubmit} {
		secret := f.addToken(string(scope), scope, deployment.ScopeResolve, deployment.ScopeAudit)
		f.requireProblem(f.sendWithAuthorization("Bearer "+secret, http.MethodPost, "/v1/queue/retry", nil), http.StatusForbidden, api.CodeForbidden)
	}
	page, err := f.api.RetryAborts(t.Context(), "", 10)
	require.NoError(t, err)
	require.Equal(t, []client.RetryOutcome{{ClaimID: "A", Status: client.RetryDisputed}}, page.Outcomes)
	f.leaseNext(f.Token, "")
	page, err = f.api.RetryAborts(t.Context(), "", 10)
	require.NoError(t, err)
	require.Equal(t, client.RetryLeased, page.Outcomes[0].Status)
}
