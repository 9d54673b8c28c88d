package admin_test

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

func startTwoCommittees(t *testing.T) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{ConfigureScenario: func(s *scenario.Scenario) { s.Committees = 2 }})
}

func TestVoidProposalChangesNoCommittee(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, path := startTwoCommittees(t), filepath.Join(t.TempDir(), "proposal.json")
	document := bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte("payout_cents > 0"), []byte("payout_cents == 1"), 1)
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		session.StartProposal()
		_, err := session.SetPolicy(ctx, document)
		require.NoError(t, errors.Join(err, session.WriteProposal(path)))
	})
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		_, err := session.ReplaceReplica(ctx, admin.Replacement{Committee: 1, OutputDirectory: filepath.Join(t.TempDir(), "node")})
		require.NoError(t, err)
		outcomes, err := session.ApplyProposal(ctx, path)
		require.Empty(t, outcomes)
		require.ErrorContains(t, err, "the proposal is void")
	})
	statuses, err := c.NewClient().GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, statuses[1].PolicyDigest, statuses[0].PolicyDigest)
}

func TestCommandThatOneCommitteeWouldRejectChangesNone(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := startTwoCommittees(t)
	config, err := deployment.LoadAdmin(deployment.GetAdminDirectory(c.Directory))
	require.NoError(t, err)
	adminClient, err := client.New(c.Config, config.Key, client.Options{})
	require.NoError(t, err)
	defer adminClient.Close()
	waitForCertifiedTime(t, adminClient, time.Now())
	horizon := time.Now().Add(time.Millisecond).UTC()
	waitForCertifiedTime(t, adminClient, horizon.Add(time.Millisecond))
	_, err = adminClient.Administer(t.Context(), 1, record.AdminCommand{Action: record.ActionSetRetention, Horizon: horizon.Add(time.Millisecond)})
	require.NoError(t, err)
	runInSession(t, config.Directory, func(ctx context.Context, session *admin.Session) {
		outcomes, err := session.SetRetention(ctx, horizon, false)
		require.ErrorContains(t, err, "before the current horizon")
		require.Empty(t, outcomes)
	})
}

func waitForCertifiedTime(t *testing.T, reader *client.Client, minTime time.Time) {
	require.Eventually(t, func() bool {
		statuses, err := reader.GetStatus(t.Context())
		return err == nil && !slices.ContainsFunc(statuses, func(status record.Status) bool { return status.Time.Before(minTime) })
	}, testTimeout, 10*time.Millisecond)
}

func TestRetentionProposalKeepsAClaimThatWasQueuedAfterItsSigning(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	evaluator := make(blockedEvaluator)
	c := testcluster.Start(t, testcluster.Options{Expiry: 2 * time.Minute, ConfigureNode: func(_ int, options *node.Options) {
		options.Hooks.WrapEvaluator = func(voter.Evaluator) voter.Evaluator { return evaluator }
	}})
	submitter, directory := c.NewClient(), deployment.GetAdminDirectory(c.Directory)
	pending, err := submitter.Submit(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
	horizon, paths := time.Now().Add(10*time.Millisecond), map[bool]string{}
	waitForCertifiedTime(t, submitter, horizon)
	for _, dropsQueued := range []bool{false, true} {
		paths[dropsQueued] = filepath.Join(t.TempDir(), "proposal.json")
		runInSession(t, directory, func(ctx context.Context, session *admin.Session) {
			session.StartProposal()
			_, err := session.SetRetention(ctx, horizon, dropsQueued)
			require.NoError(t, errors.Join(err, session.WriteProposal(paths[dropsQueued])))
		})
	}
	close(evaluator)
	result, err := pending.Wait(t.Context())
	require.NoError(t, err)
	runInSession(t, directory, func(ctx context.Context, session *admin.Session) {
		_, err := session.ApplyProposal(ctx, paths[false])
		require.ErrorContains(t, err, result.Decision.ClaimID)
		_, err = session.ApplyProposal(ctx, paths[true])
		require.NoError(t, err)
	})
}
