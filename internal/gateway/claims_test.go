package gateway_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

// requireConflict returns the conflicting result of the refusal.
func (f *fixture) requireConflict(subject *claim.Claim, expectedCode string) *verify.Result {
	f.t.Helper()
	_, err := f.api.Submit(f.t.Context(), subject)
	conflict, isConflict := errors.AsType[*client.ConflictError](err)
	require.True(f.t, isConflict, "%v", err)
	require.Equal(f.t, expectedCode, conflict.Code)
	return conflict.Standing
}

func TestSubmissionsAreIdempotent(t *testing.T) {
	f := newFixture(t, testcluster.Options{})
	subject := newClaim("A", 1, delayNarrative)
	for _, wait := range []string{"0s", "50ms"} {
		received := f.sendRequest(http.MethodPost, "/v1/claims?wait="+wait, string(subject.Encode()))
		require.Equal(t, http.StatusAccepted, received.status)
		require.Equal(t, "/v1/claims/A", received.header.Get("Location"))
	}
	for _, suffix := range []string{"", "/latest", "/history", "/audit"} {
		require.Equal(t, http.StatusAccepted, f.sendRequest(http.MethodGet, "/v1/claims/A"+suffix, "").status)
		f.requireProblem(f.sendRequest(http.MethodGet, "/v1/claims/a"+suffix, ""), http.StatusNotFound, api.CodeNotFound)
	}
	require.Nil(t, f.requireConflict(newClaim("A", 1, "other"), client.CodeContentConflict))
	pending, err := f.api.Submit(t.Context(), subject)
	require.NoError(t, err)

	f.releaseModels()
	expected, err := pending.Wait(t.Context())
	require.NoError(t, err)
	require.Equal(t, claim.SemanticCommit, expected.Decision.Outcome)
	f.StopGateway()
	f.StartGateway()
	repeated, err := f.api.PostClaim(t.Context(), subject, 0)
	require.NoError(t, err)
	require.Equal(t, expected.Decision, repeated.Decision)
	conflicting := f.requireConflict(newClaim("A", 1, "other"), client.CodeContentConflict)
	require.NoError(t, f.verifier.VerifyResult(conflicting))
	require.Equal(t, expected.Decision, conflicting.Decision)
}

func TestAttemptsAmendmentsAndAudits(t *testing.T) {
	f := newFixture(t, testcluster.Options{})
	f.requireConflict(newClaim("A~1", 1, "text"), client.CodeUnknownOriginal)
	f.requireConflict(newClaim("A", 2, "text"), client.CodePreviousAttemptNotAborted)
	require.Equal(t, claim.Abort, f.decideClaim(newClaim("A", 1, abortNarrative)).Decision.Outcome)
	committed := f.decideClaim(newClaim("A", 2, "text"))
	require.Equal(t, committed.Decision, f.requireConflict(newClaim("A", 3, "text"), client.CodeAlreadyCommitted).Decision)
	f.decideClaim(newClaim("A~1", 1, abortNarrative))
	f.decideClaim(newClaim("A~2", 1, "text"))
	f.requireConflict(newClaim("A~1", 2, "text"), client.CodeSuperseded)
	for attempt := 1; attempt <= 3; attempt++ {
		f.decideClaim(newClaim("A~3", attempt, splitNarrative))
	}
	f.requireConflict(newClaim("A~3", 4, "text"), client.CodeAttemptLimit)

	result, err := f.api.Get(t.Context(), "A")
	require.NoError(t, err)
	require.Equal(t, committed.Decision, result.Decision)
	require.Equal(t, "A~2", result.SupersededBy)
	latest, err := f.api.GetLatest(t.Context(), "A~3")
	require.NoError(t, err)
	require.Equal(t, "A~2", latest.Decision.ClaimID)
	history, err := f.api.GetHistory(t.Context(), "A")
	require.NoError(t, err)
	var attempts []string
	for _, result := range history {
		attempts = append(attempts, fmt.Sprint(result.Decision.ClaimID, "/", result.Decision.Attempt))
	}
	require.Equal(t, []string{"A/1", "A/2", "A~1/1", "A~2/1", "A~3/1", "A~3/2", "A~3/3"}, attempts)

	f.StopNode(0)
	for _, path := range []string{"A", "A/latest", "A/history", "A/audit", "A~3/audit", "A/audit?attempt=1"} {
		f.requireVerifiable("/v1/claims/" + path)
	}
	bundle, err := f.api.GetAudit(t.Context(), "A")
	require.NoError(t, err)
	require.Equal(t, newClaim("A", 2, "text"), bundle.Claim)
	require.GreaterOrEqual(t, len(bundle.Votes), 3)
	require.Empty(t, bundle.ListMissingRationales())
	bundle, err = f.api.GetAttemptAudit(t.Context(), "A", 1)
	require.NoError(t, err)
	require.Equal(t, newClaim("A", 1, abortNarrative), bundle.Claim)
}

func TestFeedResumesWithoutGapsOrRepeats(t *testing.T) {
	f := newFixture(t, testcluster.Options{ConfigureScenario: func(s *scenario.Scenario) { s.Committees = 2 }})
	var (
		submissions             errgroup.Group
		expectedIDs, abortedIDs []string
	)
	for index := range 40 {
		subject := newClaim(fmt.Sprint("A", index), 1, "text")
		if index%10 == 0 {
			subject.Narrative, abortedIDs = abortNarrative, append(abortedIDs, subject.ID)
		}
		expectedIDs = append(expectedIDs, subject.ID)
		submissions.Go(func() error {
			_, err := f.api.Decide(t.Context(), subject)
			return err
		})
	}
	readIDs := func(query *api.FeedQuery, count int) (claimIDs []string) {
		for len(claimIDs) < count {
			page, err := f.api.QueryFeed(t.Context(), *query)
			require.NoError(t, err)
			require.NotEmpty(t, len(page.Results)+len(page.Events), "the long poll ended without a record")
			for _, result := range page.Results {
				claimIDs = append(claimIDs, result.Decision.ClaimID)
			}
			query.Cursor = page.Cursor
		}
		return claimIDs
	}
	query := &api.FeedQuery{Limit: 3, Wait: 30 * time.Second}
	claimIDs := readIDs(query, 15)
	require.NoError(t, submissions.Wait())
	f.StopGateway()
	f.StartGateway()
	claimIDs = append(claimIDs, readIDs(query, len(expectedIDs)-len(claimIDs))...)
	require.ElementsMatch(t, expectedIDs, claimIDs)
	require.ElementsMatch(t, abortedIDs, readIDs(&api.FeedQuery{Limit: 2, Wait: query.Wait, Outcomes: []claim.Outcome{claim.Abort, claim.VerdictCommit}}, len(abortedIDs)))
	f.requireVerifiable("/v1/decisions")

	end, err := f.api.ReadFeed(t.Context(), api.CursorNow, 10)
	require.NoError(t, err)
	require.Empty(t, end.Results)
	_, err = f.api.Submit(t.Context(), newClaim("B", 1, delayNarrative))
	require.NoError(t, err)
	time.AfterFunc(100*time.Millisecond, f.releaseModels)
	query.Cursor = end.Cursor
	require.Equal(t, []string{"B"}, readIDs(query, 1))

	all, err := f.api.ReadFeed(t.Context(), "", api.MaxFeedLimit)
	require.NoError(t, err)
	slices.SortFunc(all.Results, func(a, b verify.Result) int { return a.Decision.Time.Compare(b.Decision.Time) })
	middle, last := all.Results[len(all.Results)/2].Decision.Time, all.Results[len(all.Results)-1].Decision.Time
	require.WithinDuration(t, time.Now(), middle, time.Hour)
	for _, period := range []client.Period{{Since: middle}, {Until: middle}, {Since: last}, {Until: last}, {Since: middle, Until: middle.Add(1)}, {Since: last.Add(1)}} {
		var expected, actual []string
		for _, result := range all.Results {
			if instant := result.Decision.Time; !instant.Before(period.Since) && (period.Until.IsZero() || instant.Before(period.Until)) {
				expected = append(expected, result.Decision.ClaimID)
			}
		}
		for query, isAtEnd := (api.FeedQuery{Limit: 7, Period: period}), false; !isAtEnd; {
			page, err := f.api.QueryFeed(t.Context(), query)
			require.NoError(t, err)
			for _, result := range page.Results {
				actual = append(actual, result.Decision.ClaimID)
			}
			query.Cursor, isAtEnd = page.Cursor, page.Complete || page.Cursor == query.Cursor
		}
		require.ElementsMatch(t, expected, actual, period)
	}

	policy, err := f.api.GetPolicy(t.Context(), 1)
	require.NoError(t, err)
	statuses, err := f.api.GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, statuses, 2)
	require.Equal(t, 1, statuses[1].Committee)
	require.Equal(t, statuses[1].PolicyDigest, policy.GetDigest())
}
