package admin_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// blockedEvaluator abstains once it is closed.
type blockedEvaluator chan struct{}

func (e blockedEvaluator) EvaluateAttempt(ctx context.Context, attempt *voter.Attempt) voter.Evaluation {
	select {
	case <-e:
	case <-ctx.Done():
	}
	return abstainingEvaluator{}.EvaluateAttempt(ctx, attempt)
}

func TestRetentionKeepsAQueuedClaimThatWasDecidedAfterTheHorizon(t *testing.T) {
	selection.SkipUnlessSelected(t)
	evaluator := make(blockedEvaluator)
	c := testcluster.Start(t, testcluster.Options{Expiry: 2 * time.Minute, ConfigureNode: func(_ int, options *node.Options) {
		options.Hooks.WrapEvaluator = func(voter.Evaluator) voter.Evaluator { return evaluator }
	}})
	submitter := c.NewClient()
	// Every earlier commit has a time of at most the wall clock, which all nodes share.
	waitForLaterTime := func() (certifiedTime time.Time) {
		start := time.Now().Add(10 * time.Millisecond)
		require.Eventually(t, func() bool {
			status, err := submitter.GetCommitteeStatus(t.Context(), 0)
			certifiedTime = status.Time
			return err == nil && certifiedTime.After(start)
		}, testTimeout, 10*time.Millisecond)
		return certifiedTime
	}
	beforeSubmission := waitForLaterTime()
	pending, err := submitter.Submit(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
	afterSubmission := waitForLaterTime()
	close(evaluator)
	result, err := pending.Wait(t.Context())
	require.NoError(t, err)
	require.False(t, result.Decision.Time.Before(afterSubmission))
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		_, err := session.SetRetention(ctx, afterSubmission, false)
		require.ErrorContains(t, err, result.Decision.ClaimID)
		_, err = session.SetRetention(ctx, beforeSubmission, false)
		require.NoError(t, err)
	})
}

func TestRetentionAwaitsTheDecisionOfAClaimInFlight(t *testing.T) {
	selection.SkipUnlessSelected(t)
	evaluator := make(blockedEvaluator)
	c := testcluster.Start(t, testcluster.Options{Expiry: 2 * time.Minute, ConfigureNode: func(_ int, options *node.Options) {
		options.Hooks.WrapEvaluator = func(voter.Evaluator) voter.Evaluator { return evaluator }
	}})
	subject := testcluster.NewClaim(0)
	_, err := c.NewClient().Submit(t.Context(), subject)
	require.NoError(t, err)
	horizon := time.Now().Add(10 * time.Millisecond)
	time.Sleep(time.Until(horizon))
	// The certified time passes the horizon within two heartbeats.
	time.AfterFunc(5*time.Second, func() { close(evaluator) })
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		_, err := session.SetRetention(ctx, horizon, false)
		require.ErrorContains(t, err, subject.ID)
	})
}
