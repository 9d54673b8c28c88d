package admin_test

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

func TestLegalHoldRefusesOrWarnsBeforeTheHorizon(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := testcluster.Start(t, testcluster.Options{})
	submitter := c.NewClient()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	dropped, amended, amendment, recent := testcluster.NewClaim(0), testcluster.NewClaim(1), testcluster.NewClaim(1), testcluster.NewClaim(2)
	amendment.ID += "~1"
	_, err := submitter.Decide(ctx, dropped)
	require.NoError(t, err)
	last, err := submitter.Decide(ctx, amended)
	require.NoError(t, err)
	horizon := last.Decision.Time.Add(time.Millisecond)
	require.Eventually(t, func() bool {
		status, err := submitter.GetAdminStatus(ctx, 0)
		return err == nil && status.Time.After(horizon)
	}, testTimeout, 10*time.Millisecond)
	var output bytes.Buffer
	session, err := admin.Open(deployment.GetAdminDirectory(c.Directory), slog.New(slog.NewTextHandler(&output, nil)))
	require.NoError(t, err)
	_, err = session.SetRetention(ctx, horizon, true)
	require.NoError(t, err)
	_, err = submitter.Decide(ctx, amendment)
	require.NoError(t, err)
	_, err = submitter.Decide(ctx, recent)
	require.NoError(t, err)

	_, err = session.ChangeHistory(ctx, record.ActionAddLegalHold, dropped.ID)
	require.ErrorContains(t, err, "precedes the retention horizon")
	for _, originalID := range []string{amended.ID, recent.ID} {
		outcomes, err := session.ChangeHistory(ctx, record.ActionAddLegalHold, originalID)
		require.NoError(t, err)
		require.NotNil(t, outcomes[0].Event)
	}
	require.NoError(t, session.Close())
	require.Contains(t, output.String(), "claim_ids=["+amended.ID+"]")
	require.NotContains(t, output.String(), recent.ID)
}
