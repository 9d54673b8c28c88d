package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// leaseNext returns the zero value for a 204 response.
func (f *fixture) leaseNext(secret, query string) (item client.LeasedItem) {
	// The race detector runs with -short, and all nodes then share one thread. A lease that they grant too late is undecided, which gives 503.
	const maxShortAttemptCount = 5
	received := f.sendWithAuthorization("Bearer "+secret, http.MethodPost, "/v1/queue/next?"+query, nil)
	for count := 1; testing.Short() && received.status == http.StatusServiceUnavailable && count < maxShortAttemptCount; count++ {
		received = f.sendWithAuthorization("Bearer "+secret, http.MethodPost, "/v1/queue/next?"+query, nil)
	}
	if received.status != http.StatusNoContent {
		_, err := f.verifier.VerifyDocument(received.body)
		assert.NoError(f.t, err, "%s", received.body)
		assert.NoError(f.t, json.Unmarshal(received.body, &item))
	}
	return item
}

func (f *fixture) waitForMetric(line string) {
	f.t.Helper()
	waitUntil(f.t, func() bool {
		return strings.Contains(string(f.sendRequest(http.MethodGet, "/metrics", "").body), line+"\n")
	})
}

func TestLeasesAreSharedByGateways(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	ada, bob := f.addToken("ada", deployment.ScopeRead, deployment.ScopeResolve), f.addToken("bob", deployment.ScopeRead, deployment.ScopeResolve)
	other := f.copyGateway()
	defer other.startServing(client.Options{})()
	require.Zero(t, f.leaseNext(ada, ""))
	for _, scope := range []deployment.Scope{deployment.ScopeRead, deployment.ScopeResolve} {
		f.requireProblem(f.sendWithAuthorization("Bearer "+f.addToken(string(scope), scope), http.MethodPost, "/v1/queue/next", nil), http.StatusForbidden, api.CodeForbidden)
	}
	f.decideClaim(newClaim("busy", 1, abortNarrative))
	f.decideClaim(newClaim("A", 1, abortNarrative))
	f.decideClaim(newClaim("B", 1, abortNarrative))
	f.decideClaim(newClaim("C", 1, splitNarrative))
	// The models never answer this amendment, and its admission shows the second gateway the whole queue.
	_, err := other.api.Submit(t.Context(), newClaim("busy~1", 1, delayNarrative))
	require.NoError(t, err)
	other.decideClaim(newClaim("C", 1, splitNarrative))

	leased := f.leaseNext(ada, "")
	require.Equal(t, "A", leased.ClaimID)
	require.WithinDuration(t, time.Now().Add(15*time.Minute), leased.LeaseExpiry, time.Minute)
	require.JSONEq(t, `{"sequence": 1, "pending": true}`, string(other.sendRequest(http.MethodGet, "/v1/claims/busy/progress", "").body))
	require.Regexp(t, `"pending":true.*"leased_by":"ada"`, string(other.sendRequest(http.MethodGet, "/v1/queue?progress=true", "").body))
	require.JSONEq(t, `{"sequence": 1, "leased_by": "ada"}`, string(other.sendRequest(http.MethodGet, "/v1/claims/A/progress", "").body))
	other.requireVerifiable("/v1/queue?progress=true")
	require.Equal(t, "A", other.leaseNext(ada, "").ClaimID, "a repeated request keeps the item")
	require.Equal(t, "C", other.leaseNext(bob, "cause=split_verdict").ClaimID)
	require.Zero(t, f.leaseNext(f.Token, "cause=split_verdict"))

	f.StopNode(0)
	require.Equal(t, "B", other.leaseNext(bob, "").ClaimID)
	require.Equal(t, "C", f.leaseNext(ada, "after="+leased.Cursor).ClaimID)
	require.Equal(t, "A", other.leaseNext(bob, "").ClaimID, "a skipped item is available again")

	f.waitForMetric(`quorate_queue_depth{cause="split_verdict"} 1`)
	f.waitForMetric(`quorate_queue_oldest_age_seconds{cause="late_dissent"} 0`)
	require.Regexp(t, `quorate_queue_oldest_age_seconds{cause="split_verdict"} \d+\.\d+\n`, string(f.sendRequest(http.MethodGet, "/metrics", "").body))
}

func TestTwentyAdjustersOnTwoGatewaysRarelyConflict(t *testing.T) {
	const adjusterCount, itemCount = 20, 60
	f := newFixture(t, testcluster.Options{})
	var secrets []string
	for index := range adjusterCount {
		secrets = append(secrets, f.addToken(fmt.Sprint("adjuster-", index), deployment.ScopeRead, deployment.ScopeResolve))
	}
	other := f.copyGateway()
	defer other.startServing(client.Options{})()
	var workers sync.WaitGroup
	for index := range itemCount {
		workers.Go(func() {
			_, err := f.api.Decide(t.Context(), newClaim(fmt.Sprint("Q-", index), 1, abortNarrative))
			assert.NoError(t, err)
		})
	}
	workers.Wait()

	var resolvedCount, conflictCount atomic.Int64
	for index, secret := range secrets {
		used := []*fixture{f, other.fixture}[index%2]
		workers.Go(func() {
			for item := used.leaseNext(secret, ""); item.ClaimID != ""; item = used.leaseNext(secret, "") {
				body := fmt.Sprintf(`{"expected_sequence": %d, "verdict": "deny", "reason_codes": ["EXCLUDED_PERIL"], "note": "%d"}`, item.Sequence, index)
				if used.sendWithAuthorization("Bearer "+secret, http.MethodPost, "/v1/claims/"+item.ClaimID+"/resolution", strings.NewReader(body)).status == http.StatusOK {
					resolvedCount.Add(1)
				} else if conflictCount.Add(1) > itemCount {
					return
				}
			}
		})
	}
	workers.Wait()
	require.EqualValues(t, itemCount, resolvedCount.Load())
	require.Less(t, conflictCount.Load(), int64(itemCount/20))
}
