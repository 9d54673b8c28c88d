package admin_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

func TestWaiverBeyondTheFaultLimitChangesNoCommittee(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	directory, path := deployment.GetAdminDirectory(startTwoCommittees(t).Directory), filepath.Join(t.TempDir(), "proposal.json")
	runInSession(t, directory, func(ctx context.Context, session *admin.Session) {
		session.StartProposal()
		_, _, err := session.ChangeWaivers(ctx, record.ActionAddDissentWaiver, []int{1}, []int{2})
		require.NoError(t, errors.Join(err, session.WriteProposal(path)))
		_, err = session.ApplyProposal(ctx, path)
		require.NoError(t, err)
	})
	runInSession(t, directory, func(ctx context.Context, session *admin.Session) {
		_, _, err := session.ChangeWaivers(ctx, record.ActionAddWaiver, []int{0, 1}, []int{3})
		require.ErrorContains(t, err, "committee 1: replicas [2 3] would have a waiver, and the fault limit is 1")
		outcomes, statuses, err := session.ChangeWaivers(ctx, record.ActionRemoveWaiver, []int{0, 1}, []int{2})
		require.NoError(t, err)
		require.Equal(t, []claim.WaiverCause{"", claim.WaivedWithDissent}, []claim.WaiverCause{statuses[0].Replicas[3].Waiver, statuses[1].Replicas[2].Waiver})
		require.Equal(t, []bool{false, true}, []bool{outcomes[0].Event != nil, outcomes[1].Event != nil})
	})
}

func TestWaiverNeedsRulesVersion5(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ConfigureCluster: func(config *cluster.Config) { config.RulesVersion = 4 }})
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(ctx context.Context, session *admin.Session) {
		_, _, err := session.ChangeWaivers(ctx, record.ActionAddWaiver, []int{0}, []int{3})
		require.ErrorContains(t, err, "waivers need rules version 5, and version 4 is active")
	})
}
